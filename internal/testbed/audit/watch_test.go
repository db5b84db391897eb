package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// portFilter is the index of the hypervisor whose ports match, or noFilter.
type portFilter int

const (
	noFilter portFilter = -1
	// Ports of two networks enter and leave busyFilter. bulkFilter gets half of each large transaction.
	busyFilter portFilter = 2
	bulkFilter portFilter = 4
)

func (f portFilter) getHypervisor() string {
	if f == noFilter {
		return ""
	}
	return fmt.Sprint("hv-", int(f))
}

func (f portFilter) matches(b binding) bool {
	return b.isPresent() && (f == noFilter || int(f) == b.hypervisor)
}

type portChange struct {
	action string
	// Only port is set for the actions leave and delete.
	portModel
}

type watchedTransaction struct {
	version uint64
	// markerCount is the number of markers that it creates.
	markerCount int
	changes     []portChange
}

// watchRecord is one stream, or one call of the Go client's Watch.
type watchRecord struct {
	target                   int
	filter                   portFilter
	fromVersion, lastVersion uint64
	transactions             []watchedTransaction
	// failure is the error with which the Go client gave up, and silence the time since its last response.
	failure string
	silence interval
}

// listRecord is all pages of a List of ports.
type listRecord struct {
	filter portFilter
	// pageVersions has one element for the Go client's List.
	pageVersions []uint64
	ports        []portModel
}

type watchPosition struct{ version, historyID uint64 }

func (w *watchRecord) addTransaction(version uint64, changes []*holdfastv1.ResourceChange) {
	transaction := watchedTransaction{version: version}
	for _, change := range changes {
		var number int
		if _, err := fmt.Sscanf(change.GetId(), "port-%d", &number); err == nil {
			b, _ := parsePort(change.GetResource().GetPort()) // A malformed port differs from the model.
			b.port = number
			transaction.changes = append(transaction.changes, portChange{change.GetAction(), portModel{change.GetResource().GetVersion(), b}})
		} else if _, err := fmt.Sscanf(change.GetId(), "marker-%d", &number); err == nil && change.GetAction() == "create" {
			transaction.markerCount++
		}
	}
	slices.SortFunc(transaction.changes, comparePortChanges)
	w.transactions = append(w.transactions, transaction)
}

func comparePortChanges(a, b portChange) int { return a.port - b.port }

func (l *listRecord) addPage(page *holdfastv1.ListResponse) {
	l.pageVersions = append(l.pageVersions, page.GetVersion())
	for _, resource := range page.GetResources() {
		if b, err := parsePort(resource.GetPort()); err == nil {
			l.ports = append(l.ports, portModel{resource.GetVersion(), b})
		}
	}
}

// recordList also records one port as a read, whose version must be current.
func (r *run) recordList(list listRecord, target int, sent instant) {
	r.updateRecord(func() {
		r.record.lists = append(r.record.lists, list)
		if len(list.ports) > 0 {
			result := call{target: target, sent: sent, returned: r.getTime(), version: list.pageVersions[0]}
			r.record.reads = append(r.record.reads, read{result, list.ports[0].binding})
		}
	})
}

func (r *run) listWithClient(ctx context.Context, filter portFilter) (*holdfastv1.ListResponse, error) {
	r.gate.RLock()
	defer r.gate.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	sent := r.getTime()
	response, err := r.client.List(ctx, &holdfastv1.ListRequest{Kind: "port", Hypervisor: filter.getHypervisor(), PageSize: 400})
	if err == nil {
		list := listRecord{filter: filter}
		list.addPage(response)
		r.recordList(list, viaClient, sent)
	}
	return response, err
}

// listAcrossControllers reads each page from another controller.
func (r *run) listAcrossControllers(tick int) {
	r.gate.RLock()
	defer r.gate.RUnlock()
	ctx, cancel := context.WithTimeout(r.ctx, attemptTimeout)
	defer cancel()
	list, sent, isRaised := listRecord{filter: busyFilter}, r.getTime(), r.hasWatches.Load()
	request := &holdfastv1.ListRequest{Kind: "port", PageSize: 2}
	if tick%8 == 0 {
		list.filter, request.PageSize = bulkFilter, 200
	}
	request.Hypervisor = list.filter.getHypervisor()
	for index := tick; index == tick || request.PageToken != ""; index++ {
		stub := r.directClients[index%len(r.directClients)]
		page, err := stub.List(ctx, connect.NewRequest(request))
		if err != nil {
			return
		}
		if index > tick && page.Msg.GetVersion() != list.pageVersions[0] {
			// A later version is correct only if that controller no longer has the first, or before the raise.
			request.Version = list.pageVersions[0]
			if _, err := stub.List(ctx, connect.NewRequest(request)); err != nil || !isRaised {
				return
			}
		}
		list.addPage(page.Msg)
		request.PageToken = page.Msg.GetNextPageToken()
		time.Sleep(30 * time.Millisecond) // Lets writes fall between the pages.
	}
	r.recordList(list, tick%len(r.directClients), sent)
}

// followIntent lists and watches through the Go client, as docs/watch.md describes, until ctx ends.
func (r *run) followIntent(ctx context.Context, filter portFilter) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		list, err := r.listWithClient(ctx, filter)
		if err != nil {
			continue
		}
		watch := &watchRecord{target: viaClient, filter: filter, fromVersion: list.GetVersion(), lastVersion: list.GetVersion()}
		r.updateRecord(func() { r.record.watches = append(r.record.watches, watch) })
		lastResponse, mustSucceed := r.getTime(), r.hasWatches.Load()
		request := &holdfastv1.WatchRequest{FromVersion: &list.Version, HistoryId: list.GetHistoryId(), Hypervisor: filter.getHypervisor()}
		err = r.client.Watch(ctx, request, func(response *holdfastv1.WatchResponse) error {
			r.updateRecord(func() {
				for _, transaction := range response.GetTransactions() {
					watch.addTransaction(transaction.GetVersion(), transaction.GetChanges())
				}
				lastResponse, watch.lastVersion = r.getTime(), response.GetVersion()
				r.watchedVersions[filter] = response.GetVersion()
				if filter == noFilter {
					r.watchPositions = append(r.watchPositions, watchPosition{response.GetVersion(), response.GetHistoryId()})
				}
			})
			return nil
		})
		if ctx.Err() == nil && mustSucceed {
			r.log("the watch of %q ended at version %d: %v", filter.getHypervisor(), watch.lastVersion, err)
			r.updateRecord(func() { watch.failure, watch.silence = fmt.Sprint(err), interval{lastResponse, r.getTime()} })
		}
	}
}

// resumeWatch briefly watches one controller from an earlier position, which that may have compacted.
func (r *run) resumeWatch(tick int) {
	r.gate.RLock()
	defer r.gate.RUnlock()
	random := rand.New(rand.NewPCG(r.seed, uint64(tick)))
	watch := &watchRecord{target: tick % len(r.directClients), filter: []portFilter{noFilter, busyFilter, busyFilter, bulkFilter}[random.IntN(4)]}
	// About 40 positions pass in a second.
	greatestAge := 40
	if watch.filter == busyFilter {
		greatestAge = 600
	}
	var position watchPosition
	r.updateRecord(func() {
		if count := len(r.watchPositions); count > 0 {
			position = r.watchPositions[count-1-random.IntN(min(count, greatestAge))]
		}
	})
	if position.version == 0 {
		return
	}
	watch.fromVersion, watch.lastVersion = position.version, position.version
	ctx, cancel := context.WithTimeout(r.ctx, 300*time.Millisecond)
	defer cancel()
	stream, err := r.directClients[watch.target].Watch(ctx, connect.NewRequest(
		&holdfastv1.WatchRequest{FromVersion: &position.version, HistoryId: position.historyID, Hypervisor: watch.filter.getHypervisor()}))
	if err != nil {
		return
	}
	defer stream.Close()
	var changes []*holdfastv1.ResourceChange
	for stream.Receive() {
		for _, transaction := range stream.Msg().GetTransactions() {
			changes = append(changes, transaction.GetChanges()...)
			if !transaction.GetIsIncomplete() {
				watch.addTransaction(transaction.GetVersion(), changes)
				changes = nil
			}
		}
		watch.lastVersion = stream.Msg().GetVersion()
	}
	r.updateRecord(func() {
		r.record.watches = append(r.record.watches, watch)
		if connect.CodeOf(stream.Err()) == connect.CodeOutOfRange {
			r.record.compactedCount++
		}
	})
}

// checkWatchersAreCurrent returns nil once the Go client's watchers have every acknowledged write.
func (r *run) checkWatchersAreCurrent() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expected := buildModel(r.record.writes)
	lastVersion := expected.writes[len(expected.writes)-1].getResult().version
	for _, filter := range followedFilters {
		if r.watchedVersions[filter] < lastVersion {
			return fmt.Errorf("the watch of %q has version %d, expected %d", filter.getHypervisor(), r.watchedVersions[filter], lastVersion)
		}
	}
	return checkFinalStatuses(expected, r.watchedStatuses)
}

var followedFilters = []portFilter{noFilter, busyFilter}

func (c checker) checkLists() {
	for _, list := range c.lists {
		version := list.pageVersions[0]
		if slices.Max(list.pageVersions) != slices.Min(list.pageVersions) {
			c.report("List has one version", "the pages have the versions %v", list.pageVersions)
			continue
		}
		var expected []portModel
		for port := range c.model.ports {
			if state := c.model.getPortState(port, version); list.filter.matches(state.binding) {
				expected = append(expected, state)
			}
		}
		comparePorts := func(a, b portModel) int { return a.port - b.port }
		slices.SortFunc(expected, comparePorts)
		if actual := slices.SortedFunc(slices.Values(list.ports), comparePorts); !slices.Equal(actual, expected) {
			c.report("List is that of its version", "filter %d at version %d has %.500s, expected %.500s", list.filter, version, fmt.Sprint(actual), fmt.Sprint(expected))
		}
	}
}

// predictTransaction returns what a watch with filter must get for w.
func (m *model) predictTransaction(w *write, filter portFilter) watchedTransaction {
	expected := watchedTransaction{version: w.getResult().version}
	if filter == noFilter {
		expected.markerCount = 1
	}
	for _, next := range w.bindings {
		previous := m.getPort(next.port, expected.version-1)
		change := portChange{"update", portModel{expected.version, next}}
		switch didMatch, doesMatch := filter.matches(previous), filter.matches(next); {
		case !didMatch && !doesMatch:
			continue
		case !previous.isPresent():
			change.action = "create"
		case !next.isPresent():
			change = portChange{"delete", portModel{binding: next}}
		case !didMatch:
			change.action = "enter"
		case !doesMatch:
			change = portChange{"leave", portModel{binding: binding{port: next.port}}}
		}
		expected.changes = append(expected.changes, change)
	}
	slices.SortFunc(expected.changes, comparePortChanges)
	return expected
}

func (t watchedTransaction) isOutsideModel() bool { return t.markerCount == 0 && len(t.changes) == 0 }

func (c checker) checkWatches() {
	for _, watch := range c.watches {
		name := fmt.Sprintf("the watch of %q on %d from %d to %d", watch.filter.getHypervisor(), watch.target, watch.fromVersion, watch.lastVersion)
		if watch.failure != "" && !watch.silence.overlapsAny(c.outages) {
			c.report("watch survives a failover", "%s failed in %+v: %s", name, watch.silence, watch.failure)
		}
		previousVersion, unexpected := watch.fromVersion, map[uint64]watchedTransaction{}
		for _, transaction := range watch.transactions {
			if transaction.version <= previousVersion || transaction.version > watch.lastVersion {
				c.report("watch is in order, without a repeat", "%s has version %d after %d", name, transaction.version, previousVersion)
			}
			previousVersion = transaction.version
			if !transaction.isOutsideModel() {
				unexpected[transaction.version] = transaction
			}
		}
		for _, w := range c.model.writes[c.model.countWrites(watch.fromVersion):c.model.countWrites(max(watch.fromVersion, watch.lastVersion))] {
			expected := c.model.predictTransaction(w, watch.filter)
			if expected.isOutsideModel() {
				continue
			}
			c.watchedCount++
			actual, exists := unexpected[expected.version]
			delete(unexpected, expected.version)
			if !exists {
				c.report("watch has no gap", "%s lacks version %d", name, expected.version)
			} else if actual.markerCount != expected.markerCount || !slices.Equal(actual.changes, expected.changes) {
				c.report("watch has the exact changes", "%s has %.500s, expected %.500s", name, fmt.Sprint(actual), fmt.Sprint(expected))
			}
		}
		for _, transaction := range unexpected {
			c.report("watch has only acknowledged writes", "%s has %.500s", name, fmt.Sprint(transaction))
		}
	}
}
