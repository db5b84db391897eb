package intent_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// uploadLog applies uploads to state. reference gets each uploaded transaction
// as an ordinary entry at the index of its commit, and nothing at those of its slices.
type uploadLog struct {
	t                *testing.T
	state, reference *intent.State
	now              time.Time
}

func newUploadLog(t *testing.T) *uploadLog {
	return &uploadLog{t: t, state: intent.NewState(), reference: intent.NewState(), now: time.Unix(1e9, 0)}
}

func (l *uploadLog) applyCommands(command, referenceCommand *intent.Command) (outcome, expected intent.Outcome) {
	index := l.state.GetVersion() + 1
	return l.state.Apply(index, l.now, command), l.reference.Apply(index, l.now, referenceCommand)
}

func (l *uploadLog) applyRequest(request *holdfastv1.ApplyRequest) intent.Outcome {
	outcome, expected := l.applyCommands(intent.NewTransactionCommand(request), intent.NewTransactionCommand(request))
	require.Equal(l.t, expected, outcome)
	return outcome
}

func (l *uploadLog) applyValid(text string) {
	require.Nil(l.t, l.applyRequest(parseRequest(l.t, text)).Result.Error)
}

func (l *uploadLog) applySlice(slice *intent.UploadSlice) intent.Outcome {
	outcome, _ := l.applyCommands(intent.NewUploadSliceCommand(slice), intent.NewAcquireCommand())
	require.Empty(l.t, outcome.Changes)
	return outcome
}

// uploadRequest applies the later slices in reverse order, and each of them twice.
func (l *uploadLog) uploadRequest(request *holdfastv1.ApplyRequest) (uploadIndex uint64) {
	encoded, err := intent.NewTransactionCommand(request).MarshalVT()
	require.NoError(l.t, err)
	parts := slices.Collect(slices.Chunk(encoded, min(intent.UploadSliceSize, 1+len(encoded)/4)))
	sliceCount := uint32(len(parts))
	uploadIndex = l.applySlice(&intent.UploadSlice{SliceCount: sliceCount, Data: parts[0]}).Result.Version
	for number := sliceCount - 1; number > 0; number-- {
		require.Nil(l.t, l.state.BeginSpeculation(uploadIndex), "the upload is incomplete")
		slice := &intent.UploadSlice{UploadIndex: uploadIndex, SliceNumber: number, SliceCount: sliceCount, Data: parts[number]}
		require.Equal(l.t, number == 1, l.applySlice(slice).CompletedUpload == uploadIndex)
		require.Zero(l.t, l.applySlice(slice).CompletedUpload)
	}
	return uploadIndex
}

func (l *uploadLog) runSpeculation(uploadIndex uint64) *intent.Speculation {
	speculation := l.state.BeginSpeculation(uploadIndex)
	speculation.Run(nil)
	l.state.FinishSpeculation(speculation)
	return speculation
}

func (l *uploadLog) commitUpload(uploadIndex uint64, request *holdfastv1.ApplyRequest) intent.Outcome {
	outcome, expected := l.applyCommands(intent.NewCommitUploadCommand(uploadIndex, nil), intent.NewTransactionCommand(request))
	require.True(l.t, expected.Result.EqualVT(outcome.Result), "result is %v, expected %v", outcome.Result, expected.Result)
	require.Len(l.t, outcome.Changes, len(expected.Changes))
	for position, change := range outcome.Changes {
		require.Equal(l.t, expected.Changes[position], change)
	}
	return outcome
}

// requireEqualStates needs every upload to have ended.
func (l *uploadLog) requireEqualStates() {
	require.Equal(l.t, writeCheckpoint(l.t, l.reference.Snapshot()), writeCheckpoint(l.t, l.state.Snapshot()))
	// A checkpoint omits the usage.
	for network := range l.reference.Peek().ScanResources(intent.KindNetwork) {
		tenant := l.reference.Peek().GetTenantName(network.GetMetadata().Tenant)
		require.Equal(l.t, l.reference.Peek().GetUsage(tenant), l.state.Peek().GetUsage(tenant))
	}
}

func TestCommitOfAnUploadEqualsItsTransactionInAnySchedule(t *testing.T) {
	t.Parallel()
	var hitCount, concurrentHitCount, missCount atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				log, generator, random := newUploadLog(t), intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 1))
				for step := range stepCount {
					// The generator's order is the order of commits, so most of its requests stay valid.
					others := make([]*holdfastv1.ApplyRequest, random.IntN(3))
					for position := range others {
						others[position] = generator.GenerateValidRequest()
					}
					request := generator.GenerateRequest()
					request.RequestId = fmt.Sprint(step - step%20/19)
					uploadIndex := log.uploadRequest(request)
					otherUploadIndexes := make([]uint64, len(others))
					for position, other := range others {
						if random.IntN(4) == 0 {
							otherUploadIndexes[position] = log.uploadRequest(other)
							log.runSpeculation(otherUploadIndexes[position])
						}
					}

					state, speculation := log.state, log.state.BeginSpeculation(uploadIndex)
					hasRun, isFinished := make(chan struct{}), false
					go func() { speculation.Run(nil); close(hasRun) }()
					finishSpeculation := func() {
						<-hasRun
						if !isFinished {
							state.FinishSpeculation(speculation)
						}
						isFinished = true
					}
					for position, other := range others {
						switch random.IntN(12) {
						case 0:
							log.state = restoreCopy(t, log.state) // A crash, which loses the speculations.
						case 1:
							finishSpeculation()
							log.runSpeculation(uploadIndex)
						case 2, 3, 4:
							finishSpeculation()
						}
						if otherUploadIndexes[position] != 0 {
							log.commitUpload(otherUploadIndexes[position], other)
						} else {
							log.applyRequest(other)
						}
					}
					switch outcome := log.commitUpload(uploadIndex, request); {
					case outcome.Speculated != nil && len(others) > 0:
						concurrentHitCount.Add(1)
					case outcome.Speculated != nil:
						hitCount.Add(1)
					case len(outcome.Changes) > 0:
						missCount.Add(1)
					}
					finishSpeculation()
					log.requireEqualStates()
				}
			})
		}
	})
	t.Logf("%d hits alone, %d hits after other transactions, %d misses", hitCount.Load(), concurrentHitCount.Load(), missCount.Load())
	require.Greater(t, min(hitCount.Load(), concurrentHitCount.Load(), missCount.Load()), int64(300))
}

func TestSpeculationIsUsedUnlessItsFootprintChanges(t *testing.T) {
	const (
		migration    = `port: {id: a, network: web, mac: "02:00:00:00:00:0a", ips: [10.0.0.10], hypervisor: hv-1, security_groups: [default]}`
		newPort      = `port: {id: c, network: db, mac: "02:00:00:00:00:0c", hypervisor: hv-1}`
		foreignPort  = `port: {id: f, network: foreign, mac: "02:00:00:00:00:0f", hypervisor: hv-1}`
		newNetwork   = `network: {id: new, tenant: acme, cidrs: [10.9.0.0/24]}`
		otherNetwork = `network: {id: other-new, tenant: other, cidrs: [10.9.0.0/24]}`
	)
	for name, test := range map[string]struct {
		uploaded, concurrent string
		isUsed, isPredicted  bool
	}{
		"a slot of the same hypervisor": {migration + "\n" + newPort, foreignPort, true, false},
		"another tenant's network":      {migration, otherNetwork, true, false},
		"a number of another kind":      {newNetwork, `security_group: {id: g, tenant: other}`, true, false},
		"a number of the same kind":     {newNetwork, otherNetwork, false, false},
		"a tenant number":               {`network: {id: n, tenant: x, cidrs: [10.9.0.0/24]}`, `security_group: {id: g, tenant: y}`, false, false},
		"a new port of the tenant":      {migration, newPort, false, true},
		"a deletion in the tenant":      {migration, `delete: {kind: port, id: b}`, false, true},
		"a new network of the tenant":   {migration, newNetwork, false, true},
		"the same ID":                   {newPort, `port: {id: c, network: foreign, mac: "02:00:00:00:00:0c"}`, false, false},
		"an ID that it deletes":         {`delete: {kind: port, id: f}`, foreignPort, false, false},
		"a tunnel IP":                   {`port: {id: f, network: foreign, mac: "02:00:00:00:00:0f", hypervisor: hv-0}`, `hypervisor: {id: hv-0, tunnel_ip: 192.0.2.9}`, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			log, request := newUploadLog(t), parseRequest(t, test.uploaded)
			log.applyValid(baseIntent)
			uploadIndex := log.uploadRequest(request)
			footprint := log.runSpeculation(uploadIndex).GetFootprint()
			require.Equal(t, test.isPredicted, log.state.Peek().PredictConflict(parseRequest(t, test.concurrent), footprint))
			log.applyValid(test.concurrent)
			require.Equal(t, test.isUsed, log.commitUpload(uploadIndex, request).Speculated != nil)
			log.requireEqualStates()
		})
	}
}

func TestQuotaThatIsSetAfterTheSpeculationApplies(t *testing.T) {
	log, request := newUploadLog(t), parseRequest(t, `port: {id: c, network: db, mac: "02:00:00:00:00:0c"}`)
	log.applyValid(baseIntent)
	uploadIndex := log.uploadRequest(request)
	log.runSpeculation(uploadIndex)
	quota := intent.NewSettingsCommand(&intent.SettingsChange{Quota: &intent.QuotaSetting{Tenant: "acme", Name: intent.QuotaResources, Limit: new(uint64(1))}})
	log.applyCommands(quota, quota)
	require.Equal(t, intent.Code_RESOURCE_EXHAUSTED, log.commitUpload(uploadIndex, request).Result.GetError().GetCode())
	log.requireEqualStates()
}

func TestHypervisorThatFillsAfterTheSpeculationRejectsTheWholeTransaction(t *testing.T) {
	t.Parallel()
	log := newUploadLog(t)
	uploader, filler := intenttest.Tenant{Name: "x", HypervisorCount: 2, GroupCount: 1}, intenttest.Tenant{Name: "y", HypervisorCount: 1, GroupCount: 1}
	log.applyRequest(intenttest.NewRequest(slices.Concat(intenttest.PutHypervisors(2), uploader.PutTargets(), filler.PutTargets())...))
	for operations := range slices.Chunk(filler.PutPorts(0, intent.MaxPortsPerHypervisor-2), 5000) {
		require.Nil(t, log.applyRequest(intenttest.NewRequest(operations...)).Result.Error)
	}
	request := intenttest.NewRequest(uploader.PutPorts(0, 4)...)
	uploadIndex := log.uploadRequest(request)
	require.Nil(t, log.runSpeculation(uploadIndex).GetRejection())
	log.applyRequest(intenttest.NewRequest(filler.PutPorts(intent.MaxPortsPerHypervisor, 1)...))
	require.ErrorContains(t, log.commitUpload(uploadIndex, request).Result.Error, "ports per hypervisor")
	log.requireEqualStates()
}

func TestRejectionInACommitIsRecordedUnlessTheRequestHasAnOutcome(t *testing.T) {
	log, request := newUploadLog(t), parseRequest(t, `port: {id: c, network: later, mac: "02:00:00:00:00:0c"}`)
	request.RequestId = "rejected"
	commitWithRejection := func(uploadIndex uint64, rejection *intent.Error) *intent.Result {
		return log.state.Apply(log.state.GetVersion()+1, log.now, intent.NewCommitUploadCommand(uploadIndex, rejection)).Result
	}
	uploadIndex := log.uploadRequest(request)
	rejection := log.runSpeculation(uploadIndex).GetRejection()
	require.ErrorContains(t, rejection, "the network does not exist")
	log.applyValid(`network: {id: later, tenant: acme, cidrs: [10.0.0.0/24]}`)
	require.True(t, rejection.EqualVT(commitWithRejection(uploadIndex, rejection).Error))
	retry := log.state.Apply(log.state.GetVersion()+1, log.now, intent.NewTransactionCommand(request)).Result
	require.True(t, retry.Duplicate && rejection.EqualVT(retry.Error), retry)

	request.RequestId = "applied"
	uploadIndex = log.uploadRequest(request)
	version := log.state.Apply(log.state.GetVersion()+1, log.now, intent.NewTransactionCommand(request)).Result.Version
	require.Equal(t, version, commitWithRejection(uploadIndex, rejection).Version)
}

func TestUploadWithoutACommitEndsAndChangesNothing(t *testing.T) {
	log, request := newUploadLog(t), parseRequest(t, baseIntent)
	requireAborted := func(uploadIndex uint64) {
		outcome, _ := log.applyCommands(intent.NewCommitUploadCommand(uploadIndex, nil), intent.NewAcquireCommand())
		require.Equal(t, intent.Code_ABORTED, outcome.Result.GetError().GetCode())
	}
	complete, incomplete := log.uploadRequest(request), log.applySlice(&intent.UploadSlice{SliceCount: 2}).Result.Version
	speculation := log.runSpeculation(complete)
	requireAborted(incomplete)
	for range intent.UploadRetention/time.Second + 1 {
		log.now = log.now.Add(time.Second)
		log.applyCommands(intent.NewAcquireCommand(), intent.NewAcquireCommand())
	}
	log.requireEqualStates()
	<-speculation.Obsolete()
	requireAborted(complete)
	require.Equal(t, intent.Code_ABORTED, log.applySlice(&intent.UploadSlice{UploadIndex: incomplete, SliceNumber: 1, SliceCount: 2}).Result.GetError().GetCode())

	committed := log.uploadRequest(request)
	log.commitUpload(committed, request)
	requireAborted(committed)
	log.requireEqualStates()

	itemCount := log.state.CountTableItems()
	for range 2000 {
		log.applySlice(&intent.UploadSlice{SliceCount: 2})
	}
	require.Less(t, log.state.CountTableItems(), itemCount+1100, "abandoned uploads are bounded")
}

// A client that loses its controller uploads again, and the first CommitUpload may still be in the log.
func TestSecondUploadOfARequestGetsTheRecordedOutcome(t *testing.T) {
	for _, isSpeculated := range []bool{true, false} {
		log, request := newUploadLog(t), parseRequest(t, `port: {id: c, network: db, mac: "02:00:00:00:00:0c"}`)
		request.RequestId = "repeated"
		log.applyValid(baseIntent)
		firstIndex, secondIndex := log.uploadRequest(request), log.uploadRequest(request)
		commitUpload := func(uploadIndex uint64) intent.Outcome {
			if isSpeculated {
				log.runSpeculation(uploadIndex)
			}
			return log.commitUpload(uploadIndex, request)
		}
		version := commitUpload(firstIndex).Result.Version
		log.applyValid(`delete: {kind: port, id: c}`)
		require.Equal(t, &intent.Result{Version: version, Duplicate: true}, commitUpload(secondIndex).Result)
		require.Nil(t, log.state.Peek().FindResource(intent.KindPort, "c"))
		log.requireEqualStates()
	}
}

func TestOnlyTheLatestSpeculationsAreRetained(t *testing.T) {
	const uploadCount, retainedCount = 10, 4
	log, request := newUploadLog(t), parseRequest(t, baseIntent)
	var uploadIndexes []uint64
	var speculations []weak.Pointer[intent.Speculation]
	for range uploadCount {
		uploadIndex := log.uploadRequest(request)
		uploadIndexes, speculations = append(uploadIndexes, uploadIndex), append(speculations, weak.Make(log.runSpeculation(uploadIndex)))
	}
	runtime.GC()
	for index, speculation := range speculations {
		require.Equal(t, index >= uploadCount-retainedCount, speculation.Value() != nil, "speculation %d", index)
	}
	require.NotEmpty(t, log.commitUpload(uploadIndexes[0], request).Changes, "a commit needs no speculation")
}
