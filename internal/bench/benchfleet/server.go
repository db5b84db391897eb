package benchfleet

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/baseline"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/link"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/platform/hugepage"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
	"github.com/nalora-cloud/holdfast/internal/vswitch/memory"
)

// observationInterval is how often the agents' counters are read. Two
// snapshots of one agent within it are reported as one.
const observationInterval = 100 * time.Millisecond

type server struct {
	topology *topology.Topology
	lifetime context.Context
	fail     func(error)
	// runtimeDirectory holds each agent's saved input. It is on tmpfs, like /run on a hypervisor.
	runtimeDirectory string
	cleanups         sync.WaitGroup

	mutex sync.Mutex
	hosts map[string]*host // nil until configured, then constant.
	undos map[uint64][]func()
}

// Serve runs the fleet at index of cluster, for one benchmark run, until ctx
// ends. Only the topology's administrator can call its control endpoint.
func Serve(ctx context.Context, cluster *topology.Topology, index int) error {
	if index < 0 || index >= len(cluster.Fleets) {
		return fmt.Errorf("index %d is out of range: the topology has %d fleets", index, len(cluster.Fleets))
	}
	credentials, err := pki.LoadCredentials(cluster.GetServerFiles(cluster.Fleets[index].Name))
	if err != nil {
		return err
	}
	listener, err := sockets.GetNetwork(ctx).Listen("tcp", topology.GetListenAddress(cluster.Fleets[index].Address))
	if err != nil {
		return err
	}
	agent.ConfigureFleetRuntime()

	runtimeDirectory, removeDirectory, err := process.CreateTemporaryDirectory("/dev/shm", "holdfast-fleet-")
	if err != nil {
		return err
	}
	defer removeDirectory()
	lifetime, fail := context.WithCancelCause(ctx)
	s := &server{topology: cluster, lifetime: lifetime, fail: fail, runtimeDirectory: runtimeDirectory, undos: make(map[uint64][]func())}
	defer s.cleanups.Wait()
	defer fail(nil)
	httpServer := &http.Server{Handler: s.newHandler(), ReadHeaderTimeout: time.Minute}
	defer httpServer.Close()
	go func() { fail(httpServer.Serve(tls.NewListener(listener, credentials.NewServerConfig(pki.RoleAdmin)))) }()

	ticker := time.NewTicker(observationInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			for _, host := range s.getHosts() {
				host.observeAgent()
			}
		case <-lifetime.Done():
			if ctx.Err() != nil {
				return nil
			}
			return context.Cause(lifetime)
		}
	}
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	handleJSON(mux, pathClock, func(struct{}) (history.Time, error) { return history.Now(), nil })
	handleJSON(mux, pathConfigure, s.configureHosts)
	handleJSON(mux, pathStart, s.startAgents)
	handleJSON(mux, pathProgress, s.getProgress)
	handleJSON(mux, pathInject, s.injectFault)
	handleJSON(mux, pathUndo, s.undoFault)
	handleJSON(mux, pathSnapshots, s.listSnapshots)
	mux.HandleFunc("POST "+pathLogs, s.writeLogs)
	mux.HandleFunc("GET "+phasetrace.Path, phasetrace.ServeHTTP)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	return mux
}

func handleJSON[Request, Response any](mux *http.ServeMux, path string, handle func(Request) (Response, error)) {
	const maxRequestBytes = 16 << 20
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var response Response
		err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)).Decode(&request)
		if err == nil {
			response, err = handle(request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(writer).Encode(response) // The client reports a truncated response.
	})
}

func (s *server) getHosts() map[string]*host {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hosts
}

func (s *server) configureHosts(settings Settings) (none struct{}, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hosts != nil {
		return none, errors.New("this fleet has served a run already; restart it")
	}
	authority, err := pki.LoadAuthority(s.topology.GetAuthorityFiles())
	if err != nil {
		return none, err
	}
	s.startTrace(settings.TraceSize)
	hosts := make(map[string]*host, len(settings.Hypervisors))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	hugepage.PopulateHeap(len(settings.Hypervisors) * settings.ResidentBytesPerAgent)
	for _, hypervisor := range settings.Hypervisors {
		// A stop count of 1 holds the agent back until startAgents.
		h := &host{lifetime: s.lifetime, fail: s.fail, stopCount: 1, restrictions: make(map[uint64][]string)}
		hosts[hypervisor] = h
		group.Go(func() error { return s.configureHost(h, hypervisor, settings, authority) })
	}
	if err := group.Wait(); err != nil {
		return none, err
	}
	for _, hypervisor := range settings.Partitionable {
		if h := hosts[hypervisor]; h != nil {
			h.link = new(link.Link)
		}
	}
	s.hosts = hosts
	return none, nil
}

// startTrace does nothing if size is 0. A run without phases is still valid, so a failure is only logged.
func (s *server) startTrace(size int) {
	if size == 0 {
		return
	}
	// The other entries are named after hypervisors, whose IDs have no space.
	path := filepath.Join(s.runtimeDirectory, "phase trace")
	err := phasetrace.CreateFile(path, min(size, phasetrace.MaxFileSize))
	if err == nil {
		err = phasetrace.Start(path)
	}
	if err != nil {
		slog.Warn("the fleet records no phases", "error", err)
	}
}

func (s *server) configureHost(h *host, hypervisor string, settings Settings, authority *pki.Authority) error {
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleAgent, Name: hypervisor})
	if err != nil {
		return err
	}
	h.recorder = history.NewRecorder(hypervisor, memory.New())
	h.config = agent.Config{
		Hypervisor: hypervisor, Credentials: credentials, Switch: h.recorder, WritesInline: true,
		Dial: h.dialController, DialDatagram: h.dialDatagram, Tuning: settings.Tuning, RuntimeDirectory: filepath.Join(s.runtimeDirectory, hypervisor),
	}
	for _, controller := range s.topology.Controllers {
		h.config.Controllers = append(h.config.Controllers, agent.Controller{Name: controller.Name, Address: controller.AgentAddress})
	}
	if err := baseline.ConfigureAgent(settings.Baseline, &h.config, h.recorder); err != nil || !slices.Contains(settings.OpenVSwitch, hypervisor) {
		return err
	}
	mirrored, stop, err := mirrorToOpenVSwitch(s.lifetime, h.config.Switch)
	if err != nil {
		return fmt.Errorf("start Open vSwitch for %s: %w", hypervisor, err)
	}
	h.config.Switch, h.config.WritesInline = mirrored, false
	s.cleanups.Go(func() { <-s.lifetime.Done(); stop() })
	return nil
}

func (s *server) startAgents(struct{}) (none struct{}, err error) {
	var starts sync.WaitGroup
	for _, host := range s.getHosts() {
		starts.Go(func() { host.addStopCount(-1) })
	}
	starts.Wait()
	return none, nil
}

func (s *server) getProgress(struct{}) (Progress, error) {
	progress := Progress{MinVersion: math.MaxUint64, Snapshots: new(SnapshotTotals)}
	for _, host := range s.getHosts() {
		if !host.observeAgent() {
			progress.MasterlessCount++
		}
		progress.Snapshots.add(host.getSnapshotTotals())
		state := host.recorder.GetState()
		progress.MinVersion = min(progress.MinVersion, host.recorder.GetCompleteVersion())
		progress.FlowCount += state.FlowCount
		progress.WriteCount += state.Writes.Adds + state.Writes.Modifies + state.Writes.Deletes + state.IdenticalWrites
	}
	self, err := procfs.Self()
	if err != nil {
		return progress, err
	}
	stat, statErr := self.Stat()
	status, statusErr := self.NewStatus()
	progress.CPUSeconds, progress.MaxRSSBytes = stat.CPUTime(), status.VmHWM
	machine, machineErr := ReadMachineCPU()
	progress.Machines = []*procfs.CPUStat{machine}
	return progress, errors.Join(statErr, statusErr, machineErr)
}

// ReadMachineCPU returns the CPU time of all of this machine's cores since its boot.
func ReadMachineCPU() (*procfs.CPUStat, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := files.Stat()
	return &stat.CPUTotal, err
}

// injectFault ignores the hypervisors of other fleets.
func (s *server) injectFault(request faultRequest) (none struct{}, err error) {
	hosts := s.getHosts()
	var group errgroup.Group
	for _, hypervisor := range request.Hypervisors {
		if host := hosts[hypervisor]; host != nil {
			group.Go(func() error {
				undo, err := host.injectFault(request)
				if err == nil {
					s.mutex.Lock()
					defer s.mutex.Unlock()
					s.undos[request.ID] = append(s.undos[request.ID], undo)
				}
				return err
			})
		}
	}
	return none, group.Wait()
}

func (s *server) undoFault(id uint64) (none struct{}, err error) {
	s.mutex.Lock()
	undos := s.undos[id]
	delete(s.undos, id)
	s.mutex.Unlock()
	// In turn, the last agents would start seconds late, behind the snapshots of the first.
	var group sync.WaitGroup
	for _, undo := range undos {
		group.Go(undo)
	}
	group.Wait()
	return none, nil
}

func (s *server) listSnapshots(struct{}) (snapshots []Snapshot, err error) {
	for _, host := range s.getHosts() {
		snapshots = append(snapshots, host.listSnapshots()...)
	}
	return snapshots, nil
}

func (s *server) writeLogs(writer http.ResponseWriter, _ *http.Request) {
	hosts := s.getHosts()
	logs := make([]history.SwitchLog, len(hosts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	logCount := 0
	for _, host := range hosts {
		log := &logs[logCount]
		logCount++
		group.Go(func() error { *log = host.recorder.GetLog(); return nil })
	}
	if err := errors.Join(group.Wait(), history.WriteSwitchLogs(writer, logs)); err != nil {
		slog.Error("cannot send the switch logs", "error", err)
	}
}
