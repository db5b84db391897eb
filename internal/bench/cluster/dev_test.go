package cluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// devCluster is cluster.json, as a script outside the repository reads it.
type devCluster struct {
	CAFile          string `json:"ca_file"`
	CertificateFile string `json:"certificate_file"`
	KeyFile         string `json:"key_file"`
	Controllers     []struct {
		PID     int      `json:"pid"`
		APIURL  string   `json:"api_url"`
		Command []string `json:"command"`
	} `json:"controllers"`
	FleetURL string `json:"fleet_url"`
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := cluster.WaitUntil(ctx, check); err != nil {
		t.Fatal(err)
	}
}

func startProcess(t *testing.T, logFile string, command ...string) *process.Process {
	t.Helper()
	started, err := process.Start(command, logFile)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(started.Kill)
	return started
}

func startDev(t *testing.T, directory string) (dev *process.Process, described devCluster) {
	t.Helper()
	dev = startProcess(t, filepath.Join(directory, "dev.log"),
		clustertest.GetBinary(t), "dev", "--directory", directory, "--controllers", "3", "--hypervisors", "4")
	waitUntil(t, func() error {
		if err := dev.GetExitError(); err != nil {
			t.Fatal(err)
		}
		data, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return errors.Join(err, json.Unmarshal(data, &described))
	})
	return dev, described
}

// postApply posts operations to the first controller.
func (d devCluster) postApply(operations string) error {
	tlsConfig, err := client.LoadTLSConfig(d.CAFile, d.CertificateFile, d.KeyFile)
	if err != nil {
		return err
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := httpClient.Post(d.Controllers[0].APIURL+"/holdfast.v1.IntentService/Apply", "application/json",
		strings.NewReader(`{"operations": [`+operations+`]}`))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return nil
}

func (d devCluster) waitForPortFlows(t *testing.T) {
	t.Helper()
	waitUntil(t, func() error {
		flows, err := (&cluster.Fleet{URL: d.FleetURL}).ListFlows(t.Context(), "hv-3")
		if err == nil && !strings.Contains(flows, "02:00:00:00:00:01") {
			return errors.New("hv-3 has no flow for the port")
		}
		return err
	})
}

func waitForExit(t *testing.T, pid int) {
	t.Helper()
	waitUntil(t, func() error {
		// An orphan stays a zombie where process 1 does not reap it; its executable link is gone then too.
		if _, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err == nil {
			return fmt.Errorf("process %d is running", pid)
		}
		return nil
	})
}

func TestDevRestartsAndResumes(t *testing.T) {
	directory := t.TempDir()
	t.Cleanup(func() { clustertest.PrintLogsOnFailure(t, directory) })
	dev, described := startDev(t, directory)
	if config, err := client.LoadConfig(filepath.Join(directory, "client.yaml")); err != nil || len(config.Endpoints) != 3 {
		t.Fatalf("client.yaml has endpoints %v (error %v), expected 3", config.Endpoints, err)
	}
	if err := described.postApply(`{"put": {"hypervisor": {"id": "hv-3", "tunnel_ip": "192.0.2.3"}}},
		{"put": {"network": {"id": "net-1", "tenant": "acme", "cidrs": ["10.0.0.0/24"]}}}`); err != nil {
		t.Fatal(err)
	}

	// A second dev must refuse the directory and leave the first one's description alone.
	second := startProcess(t, filepath.Join(directory, "second.log"), clustertest.GetBinary(t), "dev", "--directory", directory)
	<-second.Done()
	if _, err := os.Stat(filepath.Join(directory, "cluster.json")); err != nil || !strings.Contains(second.GetExitError().Error(), "still running") {
		t.Fatalf("cluster.json: %v; second dev: %v", err, second.GetExitError())
	}

	// If dev restarted the controller, its command could not bind the ports.
	faulty := described.Controllers[0]
	if err := syscall.Kill(faulty.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	waitForExit(t, faulty.PID)
	restarted := startProcess(t, filepath.Join(directory, "restarted.log"), faulty.Command...)
	waitUntil(t, func() error {
		return described.postApply(`{"put": {"port": {"id": "port-1", "network": "net-1", "mac": "02:00:00:00:00:01", "ips": ["10.0.0.5"], "hypervisor": "hv-3"}}}`)
	})
	described.waitForPortFlows(t)
	if err := restarted.GetExitError(); err != nil {
		t.Fatal(err)
	}
	restarted.Kill()
	if err := dev.Stop(t.Context(), time.Minute); err != nil {
		t.Fatal(err)
	}

	dev, described = startDev(t, directory)
	described.waitForPortFlows(t)
	dev.Kill()
	for _, controller := range described.Controllers {
		waitForExit(t, controller.PID)
	}
}
