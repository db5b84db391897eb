package statemachine

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/goruntime"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/session"
)

var (
	benchmarkProfile  = flag.String("profile", "nalora", "the workload profile of BenchmarkApply")
	benchmarkPublish  = flag.Bool("publish", true, "include the publish stage in BenchmarkApply")
	benchmarkBulkLoad = flag.String("bulk-load", string(workload.BulkBoth), "the large transactions of BenchmarkApply: both or transaction")
)

func newTestHub(t testing.TB) *session.Server {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: "controller-0"})
	require.NoError(t, err)
	return session.NewServer(session.Config{Credentials: credentials, GetClusterID: func() string { return "cluster" }})
}

// benchmarkLog feeds a Machine with entries whose log time advances at the profile's rate.
type benchmarkLog struct {
	machine   *Machine
	rate      int
	lastIndex uint64
}

func newBenchmarkMachine(b *testing.B) *Machine {
	machine := New()
	machine.state = intent.NewState()
	if *benchmarkPublish {
		machine.Attach(Observers{SessionServer: newTestHub(b)})
	}
	return machine
}

func (l *benchmarkLog) encodeEntries(b *testing.B, transactions [][]*holdfastv1.Operation) (entries []consensus.Entry) {
	for _, operations := range transactions {
		l.lastIndex++
		logTime := time.Unix(1.8e9, int64(l.lastIndex)*int64(time.Second)/int64(l.rate))
		command, err := intent.NewTransactionCommand(&holdfastv1.ApplyRequest{
			RequestId: fmt.Sprintf("%026d", l.lastIndex), IssuedAt: timestamppb.New(logTime), Operations: operations,
		}).MarshalVT()
		if err != nil {
			b.Fatal(err)
		}
		entries = append(entries, consensus.Entry{Index: l.lastIndex, Time: logTime, Command: command})
	}
	return entries
}

func (l *benchmarkLog) applyEntries(b *testing.B, entries []consensus.Entry, batchSize int) {
	for batch := range slices.Chunk(entries, batchSize) {
		if slices.ContainsFunc(l.machine.Apply(batch), func(result []byte) bool { return result != nil }) {
			b.Fatalf("an entry of the batch at index %d was rejected", batch[0].Index)
		}
	}
}

func (l *benchmarkLog) applyCommand(b *testing.B, command *intent.Command, logTime time.Time) {
	l.lastIndex++
	l.applyEntries(b, []consensus.Entry{{Index: l.lastIndex, Time: logTime, Command: encodeCommand(b, command)}}, 1)
}

// measurePhase prints the wall time, process CPU time and allocated bytes of run, divided by
// count. In a CPU profile, its samples have the label phase=name.
func measurePhase(b *testing.B, name string, count int, run func()) {
	readUsage := func() (cpuTime time.Duration, allocatedBytes uint64) {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), statistics.TotalAlloc
	}
	cpuBefore, bytesBefore := readUsage()
	startedAt := time.Now()
	pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { run() })
	wallTime := time.Since(startedAt)
	cpuAfter, bytesAfter := readUsage()
	fmt.Printf("%-16s %8d x %12v wall %12v CPU %11d B\n", name, count,
		wallTime/time.Duration(count), (cpuAfter-cpuBefore)/time.Duration(count), (bytesAfter-bytesBefore)/uint64(count))
}

// BenchmarkApply runs the workload of "holdfast bench" through the state machine, with a full
// retention period of request records and no agents. Each phase continues from the state of the
// one before, so the amount of work is fixed. Run it with -benchtime 1x.
func BenchmarkApply(b *testing.B) {
	const changesPerPhase = 100_000
	goruntime.Configure()
	go goruntime.TuneGarbageCollector(b.Context())
	profile, err := workload.ParseProfile(*benchmarkProfile)
	require.NoError(b, err)
	load := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: 20_000, Duration: 46 * time.Second, Fairness: true, BulkLoad: workload.BulkLoad(*benchmarkBulkLoad)})
	var changes, bulkChanges [][]*holdfastv1.Operation
	for _, change := range load.Changes {
		if change.Bulk {
			bulkChanges = append(bulkChanges, change.Operations)
		} else {
			changes = append(changes, change.Operations)
		}
	}
	log := benchmarkLog{machine: newBenchmarkMachine(b), rate: profile.Rate}
	imported := log.encodeEntries(b, slices.Collect(slices.Chunk(load.Initial, 1000)))
	measurePhase(b, "import", len(load.Initial), func() { log.applyEntries(b, imported, 4) })
	noChanges := slices.Repeat([][]*holdfastv1.Operation{{intenttest.Delete(intent.KindPort, "missing")}}, profile.Rate)
	for range intent.RequestRetention/time.Second + 10 {
		log.applyEntries(b, log.encodeEntries(b, noChanges), 500)
	}
	entries, bulkEntries := log.encodeEntries(b, changes), log.encodeEntries(b, bulkChanges)
	runtime.GC()

	applyChanges := func(batchSize int) {
		log.applyEntries(b, entries[:changesPerPhase], batchSize)
		entries = entries[changesPerPhase:]
	}
	applyChanges(500)
	for range 2 {
		for _, batchSize := range []int{1, 20, 500} {
			measurePhase(b, fmt.Sprint("batch-", batchSize), changesPerPhase, func() { applyChanges(batchSize) })
		}
	}
	measurePhase(b, "after-checkpoint", changesPerPhase, func() {
		_, release := log.machine.Checkpoint()
		release()
		applyChanges(500)
	})
	writeCheckpoint := func(writer io.Writer) (byteCount int64, err error) {
		payload, release := log.machine.Checkpoint()
		defer release()
		return payload.WriteTo(writer)
	}
	written := make(chan error)
	measurePhase(b, "with-checkpoint", changesPerPhase, func() {
		go func(payload io.WriterTo, release func()) {
			_, err := payload.WriteTo(io.Discard)
			release()
			written <- err
		}(log.machine.Checkpoint())
		applyChanges(500)
	})
	require.NoError(b, <-written)
	direct, uploaded := bulkEntries[:len(bulkEntries)/2], bulkEntries[len(bulkEntries)/2:]
	measurePhase(b, "bulk", len(direct), func() { log.applyEntries(b, direct, 1) })
	for _, bulk := range uploaded {
		uploadIndex := log.lastIndex + 1
		for _, part := range intent.SplitUpload(bulk.Command) {
			if part.SliceNumber > 0 {
				part.UploadIndex = uploadIndex
			}
			log.applyCommand(b, intent.NewUploadSliceCommand(part), bulk.Time)
		}
		// These arrive during the speculation at 2,000 changes/s, and change the slots of some hypervisors.
		log.applyEntries(b, entries[:300], 10)
		entries = entries[300:]
		require.Nil(b, log.machine.WaitForSpeculation(b.Context(), uploadIndex))
		measurePhase(b, "bulk-commit", 1, func() { log.applyCommand(b, intent.NewCommitUploadCommand(uploadIndex, nil), bulk.Time) })
	}
	require.Zero(b, log.machine.speculationMissCount.Load())
	measurePhase(b, "collect-garbage", 1, runtime.GC)
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapAlloc)/(1<<20), "heap-MiB")

	var checkpoint bytes.Buffer
	measurePhase(b, "checkpoint", 1, func() {
		byteCount, err := writeCheckpoint(io.Discard)
		require.NoError(b, err)
		b.ReportMetric(float64(byteCount)/(1<<20), "checkpoint-MiB")
	})
	_, err = writeCheckpoint(&checkpoint)
	require.NoError(b, err)
	log.machine = newBenchmarkMachine(b)
	measurePhase(b, "restore", 1, func() {
		require.NoError(b, log.machine.Restore(log.lastIndex, &checkpoint))
		log.applyEntries(b, log.encodeEntries(b, noChanges[:1]), 1)
	})
}
