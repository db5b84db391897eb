package audit

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

const agentPort = underlay.FirstPort + 2

// partitionAgents drops every packet between the agents and the controllers. The 5 s bound restarts with undo.
func (r *run) partitionAgents() (undo func()) {
	endOutage := r.beginInterval(&r.record.agentOutages)
	undoPartition, err := underlay.PartitionAgents(listHosts(r.cluster.Controllers))
	r.expectSuccess(err)
	return func() {
		r.expectSuccess(undoPartition())
		endOutage(0)
	}
}

func listHosts(controllers []*cluster.Controller) (hosts []*underlay.Host) {
	for _, controller := range controllers {
		hosts = append(hosts, controller.Host)
	}
	return hosts
}

func partitionAgentsDuringFailover(r *run) {
	undo := r.partitionAgents()
	killLeader(r)
	undo()
	time.Sleep(longFault)
}

// restartControllersBehindPartition leaves the agents a few changes behind controllers that have restarted.
func restartControllersBehindPartition(r *run) {
	r.skipsLargeTransactions.Store(true)
	time.Sleep(time.Second)
	undo := r.partitionAgents()
	r.sleepBetween(100*time.Millisecond, 300*time.Millisecond)
	endOutage := r.beginOutage()
	r.gate.Lock()
	r.fillLog()
	r.stop(r.cluster.Controllers...)
	r.start(r.cluster.Controllers...)
	r.waitUntilReady()
	undo()
	time.Sleep(longFault)
	r.log("the snapshots had %d bytes", r.countSnapshotBytes())
	r.gate.Unlock()
	endOutage(0)
	r.skipsLargeTransactions.Store(false)
}

// fillLog exceeds frequentCheckpoints with changes that affect no switch, so that a restart replays no earlier change.
func (r *run) fillLog() {
	for range 4 {
		var operations []*holdfastv1.Operation
		for index := range 2000 {
			operations = append(operations, r.parseOperation(`"security_group": {"id": "filler-%050d", "tenant": "filler"}`, index))
		}
		_, err := r.client.Apply(r.ctx, client.NewApplyRequest(operations...))
		r.expectSuccess(err)
	}
}

var snapshotBytesPattern = regexp.MustCompile(`(?m)^holdfast_snapshot_sent_bytes_total (\S+)`)

func (r *run) countSnapshotBytes() (byteCount int) {
	for _, controller := range r.cluster.Controllers {
		var metrics bytes.Buffer
		r.expectSuccess(cluster.DownloadURL(r.ctx, http.DefaultClient, "http://"+controller.MetricsAddress+"/metrics", &metrics))
		if match := snapshotBytesPattern.FindStringSubmatch(metrics.String()); match != nil {
			value, err := strconv.ParseFloat(match[1], 64)
			r.expectSuccess(err)
			byteCount += int(value)
		}
	}
	return byteCount
}

// interruptTransfers resets sessions at random full-size segments, which belong to snapshots and large deltas.
func interruptTransfers(r *run) {
	endOutage := r.beginInterval(&r.record.agentOutages)
	r.runNFT(fmt.Sprintf("table ip audit { chain input { type filter hook input priority 0; "+
		"tcp sport %d meta length > 1400 numgen random mod 20 == 0 counter reject with tcp reset; }; }", agentPort))
	r.restartAgent(r.agentGroups[1])
	time.Sleep(2 * longFault)
	if strings.Contains(r.runNFT("list table ip audit"), "packets 0 ") {
		r.expectSuccess(errors.New("no transfer was interrupted"))
	}
	r.runNFT("delete table ip audit")
	endOutage(0)
	time.Sleep(longFault)
}

// dropLargePacketsBetweenSites separates the leader and one voter from the majority by an MTU black hole.
func dropLargePacketsBetweenSites(r *run) {
	hosts := listHosts(r.drawControllers(0))
	for _, host := range hosts[:2] {
		undo, err := host.DropLargeWith(hosts[2:], 1400)
		r.expectSuccess(err)
		if err == nil {
			defer func() { r.expectSuccess(undo()) }()
		}
	}
	time.Sleep(longFault)
}

// mixReleases returns a fault that first upgrades two or three controllers and half
// of the agents, and downgrades the others. The cluster must have started on the previous release.
func mixReleases(inject func(*run)) func(*run) {
	return func(r *run) {
		binaries, offset := []string{r.binary, release.GetBinary(r.t)}, r.random.IntN(2)
		for index, controller := range r.drawAnyControllers() {
			r.expectSuccess(r.cluster.ReplaceBinary(r.ctx, controller, binaries[(index+offset)%2]))
		}
		endOutage := r.beginInterval(&r.record.agentOutages)
		for index, group := range r.agentGroups {
			group.command[0] = binaries[(index+offset)%2]
			r.restartAgent(group)
		}
		endOutage(startAllowance)
		r.waitForAgents()
		inject(r)
	}
}
