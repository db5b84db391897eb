package benchfleet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
)

// clockSampleCount round trips are enough for one of them to meet no queue.
const clockSampleCount = 50

// Client controls all fleets of a topology as one.
type Client struct {
	fleets      []topology.Fleet
	httpClient  *http.Client
	lastFaultID atomic.Uint64
}

// NewClient returns a client. httpClient must present the administrator's certificate.
func NewClient(fleets []topology.Fleet, httpClient *http.Client) *Client {
	return &Client{fleets: fleets, httpClient: httpClient}
}

func (c *Client) postRequest(ctx context.Context, index int, path string, request any, readResponse func(io.Reader) error) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.fleets[index].Address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body) // The status is enough without it.
		return fmt.Errorf("%s: %s: %s", path, response.Status, bytes.TrimSpace(message))
	}
	return readResponse(response.Body)
}

func (c *Client) callFleet(ctx context.Context, index int, path string, request, response any) error {
	return c.postRequest(ctx, index, path, request, func(body io.Reader) error {
		data, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, response)
	})
}

// collectResults runs call for every fleet in parallel.
func collectResults[Result any](c *Client, call func(index int, result *Result) error) ([]Result, error) {
	results := make([]Result, len(c.fleets))
	var group errgroup.Group
	for index, fleet := range c.fleets {
		group.Go(func() error {
			if err := call(index, &results[index]); err != nil {
				return fmt.Errorf("%s: %w", fleet.Name, err)
			}
			return nil
		})
	}
	return results, group.Wait()
}

func callAll[Response any](ctx context.Context, c *Client, path string, request any) ([]Response, error) {
	return collectResults(c, func(index int, response *Response) error { return c.callFleet(ctx, index, path, request, response) })
}

// AssignFleets maps each of hypervisors to the index of its fleet.
func (c *Client) AssignFleets(hypervisors []string) map[string]int {
	fleetIndexes := make(map[string]int, len(hypervisors))
	for position, hypervisor := range hypervisors {
		fleetIndexes[hypervisor] = position % len(c.fleets)
	}
	return fleetIndexes
}

// Configure passes each fleet its share of settings.Hypervisors. The fleets issue the agents' certificates.
func (c *Client) Configure(ctx context.Context, settings Settings) error {
	fleetIndexes := c.AssignFleets(settings.Hypervisors)
	_, err := collectResults(c, func(index int, none *struct{}) error {
		share := settings
		share.Hypervisors = nil
		for _, hypervisor := range settings.Hypervisors {
			if fleetIndexes[hypervisor] == index {
				share.Hypervisors = append(share.Hypervisors, hypervisor)
			}
		}
		return c.callFleet(ctx, index, pathConfigure, share, none)
	})
	return err
}

// StartAgents starts all agents at once, on empty switches.
func (c *Client) StartAgents(ctx context.Context) error {
	_, err := callAll[struct{}](ctx, c, pathStart, nil)
	return err
}

// GetProgress returns the sum over all fleets.
func (c *Client) GetProgress(ctx context.Context) (Progress, error) {
	parts, err := callAll[Progress](ctx, c, pathProgress, nil)
	total := Progress{MinVersion: math.MaxUint64}
	var snapshots SnapshotTotals
	for _, part := range parts {
		total.MasterlessCount += part.MasterlessCount
		total.MinVersion = min(total.MinVersion, part.MinVersion)
		total.FlowCount += part.FlowCount
		total.WriteCount += part.WriteCount
		total.CPUSeconds += part.CPUSeconds
		total.MaxRSSBytes += part.MaxRSSBytes
		total.Machines = append(total.Machines, append(part.Machines, nil)[0])
		if part.Snapshots != nil {
			snapshots.add(*part.Snapshots)
			total.Snapshots = &snapshots
		}
	}
	return total, err
}

// InjectFault implements fault.Agents.
func (c *Client) InjectFault(ctx context.Context, action fault.Action, hypervisors, reachable []string) (undo func() error, err error) {
	id := c.lastFaultID.Add(1)
	_, err = callAll[struct{}](ctx, c, pathInject, faultRequest{ID: id, Action: action, Hypervisors: hypervisors, Reachable: reachable})
	return func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		_, err := callAll[struct{}](ctx, c, pathUndo, id)
		return err
	}, err
}

// MeasureClockOffsets returns each fleet's offset.
func (c *Client) MeasureClockOffsets(ctx context.Context) ([]ClockOffset, error) {
	return collectResults(c, func(index int, offset *ClockOffset) (err error) {
		*offset, err = MeasureClockOffset(func() (remote history.Time, err error) {
			err = c.callFleet(ctx, index, pathClock, nil, &remote)
			return remote, err
		})
		return err
	})
}

// MeasureClockOffset estimates another machine's offset from the shortest of
// several calls of readClock: the machine read its clock at some time within it.
func MeasureClockOffset(readClock func() (history.Time, error)) (ClockOffset, error) {
	best := ClockOffset{Uncertainty: math.MaxInt64}
	for range clockSampleCount {
		sent := history.Now()
		remote, err := readClock()
		if err != nil {
			return best, err
		}
		if halfRoundTrip := history.Now().Sub(sent) / 2; halfRoundTrip < best.Uncertainty {
			best = ClockOffset{Offset: sent.Add(halfRoundTrip).Sub(remote), Uncertainty: halfRoundTrip}
		}
	}
	return best, nil
}

// Merge returns an offset whose uncertainty covers both estimates, and so any steady drift between them.
func (o ClockOffset) Merge(other ClockOffset) ClockOffset {
	low := min(o.Offset-o.Uncertainty, other.Offset-other.Uncertainty)
	high := max(o.Offset+o.Uncertainty, other.Offset+other.Uncertainty)
	return ClockOffset{Offset: (low + high) / 2, Uncertainty: (high - low) / 2}
}

// FetchSnapshots returns every agent's snapshots, each agent's in order, in
// local time. offsets has one element per fleet.
func (c *Client) FetchSnapshots(ctx context.Context, offsets []ClockOffset) ([]Snapshot, error) {
	parts, err := callAll[[]Snapshot](ctx, c, pathSnapshots, nil)
	for fleetIndex, snapshots := range parts {
		for index := range snapshots {
			snapshots[index].SweptAt = snapshots[index].SweptAt.Add(offsets[fleetIndex].Offset)
		}
	}
	return slices.Concat(parts...), err
}

// FetchSwitchLogs returns every switch's log. offsets has one element per fleet.
func (c *Client) FetchSwitchLogs(ctx context.Context, offsets []ClockOffset) ([]history.SwitchLog, error) {
	parts, err := collectResults(c, func(fleetIndex int, logs *[]history.SwitchLog) error {
		return c.postRequest(ctx, fleetIndex, pathLogs, nil, func(body io.Reader) (err error) {
			*logs, err = history.ReadSwitchLogs(body)
			for index := range *logs {
				(*logs)[index].ClockOffset = offsets[fleetIndex].Offset
			}
			return err
		})
	})
	return slices.Concat(parts...), err
}
