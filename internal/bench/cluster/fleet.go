package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
)

// Fleet is a running `holdfast fleet`.
type Fleet struct {
	*process.Process
	// URL is the base URL of its switch inspection endpoint.
	URL string
}

// StartFleet runs agents for hv-0 to hv-(hypervisorCount-1) in one process and
// returns when each has a master and a verified table. flags go to "holdfast fleet".
func (c *Cluster) StartFleet(ctx context.Context, hypervisorCount int, flags ...string) (*Fleet, error) {
	address, err := c.ReserveAddress()
	if err != nil {
		return nil, err
	}
	caFile, caKeyFile := c.Topology.GetAuthorityFiles()
	child, err := c.StartChild("fleet", append([]string{"fleet", "--controllers", c.Topology.FormatAgentSeeds(),
		"--ca-file", caFile, "--ca-key-file", caKeyFile, "--hypervisors", strconv.Itoa(hypervisorCount), "--listen", address}, flags...))
	if err != nil {
		return nil, err
	}
	fleet := &Fleet{Process: child, URL: "http://" + address}
	return fleet, fleet.WaitForVersion(ctx, 1)
}

// WaitForVersion returns when every switch has a master and at least version.
func (f *Fleet) WaitForVersion(ctx context.Context, version uint64) error {
	return WaitUntil(ctx, func() error {
		if err := f.GetExitError(); err != nil {
			return permanentError{fmt.Errorf("fleet: %w", err)}
		}
		switches, err := f.ListSwitches(ctx)
		for _, state := range switches {
			if state.Master == "" || state.Version < version || state.PendingEntries > 0 {
				return fmt.Errorf("%s has master %q and version %d, expected version %d", state.Hypervisor, state.Master, state.Version, version)
			}
		}
		return err
	})
}

// ListSwitches returns the response to GET /switches.
func (f *Fleet) ListSwitches(ctx context.Context) (switches []agent.SwitchReport, err error) {
	body, err := f.fetchPath(ctx, "/switches")
	if err == nil {
		err = json.Unmarshal(body, &switches)
	}
	return switches, err
}

// ListFlows returns hypervisor's flow table, one flow per line.
func (f *Fleet) ListFlows(ctx context.Context, hypervisor string) (string, error) {
	body, err := f.fetchPath(ctx, "/switches/"+hypervisor+"/flows")
	return string(body), err
}

func (f *Fleet) fetchPath(ctx context.Context, path string) ([]byte, error) {
	var body bytes.Buffer
	err := DownloadURL(ctx, http.DefaultClient, f.URL+path, &body)
	return body.Bytes(), err
}

// DownloadURL copies the response to a GET of url to output. A status other than 200 is an error.
func DownloadURL(ctx context.Context, client *http.Client, url string, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
