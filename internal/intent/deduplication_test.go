package intent_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const year = 365 * 24 * time.Hour

// clockFixture has a true time, and a leader and a client whose clocks are offset from it.
type clockFixture struct {
	state                      *intent.State
	now                        time.Time
	leaderOffset, clientOffset time.Duration
	requestCount               int
}

func newClockFixture() *clockFixture {
	return &clockFixture{state: intent.NewState(), now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
}

func (f *clockFixture) newRequest() *holdfastv1.ApplyRequest {
	f.requestCount++
	request := intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "g", Tenant: "t"}))
	request.RequestId, request.IssuedAt = fmt.Sprint(f.requestCount), timestamppb.New(f.now.Add(f.clientOffset))
	return request
}

func (f *clockFixture) applyRequest(request *holdfastv1.ApplyRequest) intent.Outcome {
	return f.state.Apply(f.state.GetVersion()+1, f.now.Add(f.leaderOffset), intent.NewTransactionCommand(request))
}

// runLoad sends one new request per second.
func (f *clockFixture) runLoad(duration time.Duration) (requests []*holdfastv1.ApplyRequest, rejectedCount int) {
	for range duration / time.Second {
		f.now = f.now.Add(time.Second)
		requests = append(requests, f.newRequest())
		if f.applyRequest(requests[len(requests)-1]).Result.Error != nil {
			rejectedCount++
		}
	}
	return requests, rejectedCount
}

func (f *clockFixture) requireNoneExecutes(t *testing.T, requests []*holdfastv1.ApplyRequest) {
	t.Helper()
	// A fork leaves no records of these attempts behind.
	fork := *f
	fork.state = f.state.Snapshot().Fork()
	for _, request := range requests {
		require.Empty(t, fork.applyRequest(request).Changes, "request_id %s", request.RequestId)
	}
}

func TestRepeatedRequestGetsTheRecordedOutcome(t *testing.T) {
	f := newClockFixture()
	f.state = newBaseState(t)
	newRequest := func(id, text string) *holdfastv1.ApplyRequest {
		request := parseRequest(t, text)
		request.RequestId = id
		return request
	}
	failing := newRequest("failing", newPort+"hypervisor: hv-2}")
	failure := f.applyRequest(failing).Result
	version := f.applyRequest(newRequest("valid", "hypervisor: {id: hv-2, tunnel_ip: 192.0.2.3}\n"+newPort+"}")).Result.Version
	f.runLoad(intent.RequestRetention - 5*time.Second)
	f.state = restoreCopy(t, f.state)

	repeated := f.applyRequest(failing).Result
	require.True(t, repeated.Duplicate)
	require.EqualError(t, repeated.Error, failure.Error.Error(), "the request would be valid now")

	respelled := newRequest("valid", `hypervisor: {id: hv-2, tunnel_ip: 192.0.2.3}
		port: {id: c, network: web, mac: 02-00-00-00-00-0C}`)
	respelled.IssuedAt = timestamppb.New(f.now)
	require.Equal(t, intent.Outcome{Result: &intent.Result{Version: version, Duplicate: true}, Cost: intent.Cost{OperationCount: 2}}, f.applyRequest(respelled))

	err := f.applyRequest(newRequest("valid", newPort+"}")).Result.Error
	require.EqualError(t, err, fmt.Sprint(`request_id "valid": was already used for a request with a different payload, which was applied at version `, version))
	require.Equal(t, intent.Code_INVALID_ARGUMENT, err.Code)

	for range 10 {
		f.runLoad(30 * time.Second)
		f.requireNoneExecutes(t, []*holdfastv1.ApplyRequest{respelled})
	}
}

func TestPayloadHashDistinguishesGeneratedRequests(t *testing.T) {
	t.Parallel()
	generator := intenttest.NewGenerator(1)
	var requests []*holdfastv1.ApplyRequest
	for len(requests) < 150 {
		if request := generator.GenerateRequest(); intent.CheckRequest(request) == nil {
			request.RequestId, request.Operations = "id", request.Operations[:1]
			requests = append(requests, request)
		}
	}
	for _, first := range requests {
		state := intent.NewState()
		state.Apply(1, time.Time{}, intent.NewTransactionCommand(first))
		for _, second := range requests {
			result := state.Apply(2, time.Time{}, intent.NewTransactionCommand(second)).Result
			require.Equal(t, first.EqualVT(second), result.Duplicate)
		}
	}
}

func TestIssuedAtWindow(t *testing.T) {
	for offset, expectedError := range map[time.Duration]string{
		-intent.RequestRetention - time.Second:  "was more than 3m0s behind the leader's clock",
		-intent.RequestRetention:                "",
		intent.MaxClientClockLead:               "",
		intent.MaxClientClockLead + time.Second: "was more than 1m0s ahead of the leader's clock",
	} {
		f := newClockFixture()
		f.clientOffset = offset
		anonymous := f.newRequest()
		anonymous.RequestId = ""
		for _, request := range []*holdfastv1.ApplyRequest{anonymous, f.newRequest()} {
			if err := f.applyRequest(request).Result.Error; expectedError == "" {
				require.Nil(t, err)
			} else {
				require.ErrorContains(t, err, expectedError)
				require.Equal(t, intent.FieldIssuedAt, err.Field)
			}
		}
	}
}

func TestLeadersWithSkewedClocksDoNotShortenTheRetention(t *testing.T) {
	f := newClockFixture()
	request := f.newRequest()
	request.IssuedAt = nil
	require.Nil(t, f.applyRequest(request).Result.Error)
	for term := range uint64(170) {
		index := f.state.GetVersion() + 1
		f.state.Apply(index, time.Time{}, nil)
		f.state.AdvanceHistory(loghistory.Entry{Index: index, Term: term + 1})
		var checkpoint bytes.Buffer
		_, err := f.state.Snapshot().WriteTo(&checkpoint)
		require.NoError(t, err)
		f.state, err = intent.ReadCheckpoint(&checkpoint)
		require.NoError(t, err)
		f.leaderOffset = time.Duration(term%2) * 6 * time.Second
		_, rejectedCount := f.runLoad(time.Second)
		require.Zero(t, rejectedCount)
	}
	f.requireNoneExecutes(t, []*holdfastv1.ApplyRequest{request})
}

func TestRecordsAreEvicted(t *testing.T) {
	f := newClockFixture()
	requests, rejectedCount := f.runLoad(time.Hour)
	require.Zero(t, rejectedCount)
	require.InDelta(t, 200, f.state.Snapshot().CountRequests(), 20)
	f.requireNoneExecutes(t, requests)
}

func TestClockJumpsNeitherRepeatRequestsNorBlockWritersAfterwards(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{year, -year, 20 * time.Minute, -20 * time.Minute, 2 * time.Minute, -2 * time.Minute} {
		for _, clocks := range []string{"leader", "client", "both"} {
			for _, duration := range []time.Duration{10 * time.Second, 10 * time.Minute} {
				t.Run(fmt.Sprint(clocks, " ", offset, " for ", duration), func(t *testing.T) {
					f := newClockFixture()
					before, _ := f.runLoad(30 * time.Minute)
					if clocks != "client" {
						f.leaderOffset = offset
					}
					if clocks != "leader" {
						f.clientOffset = offset
					}
					during, _ := f.runLoad(duration)
					f.requireNoneExecutes(t, append(before, during...))

					f.leaderOffset, f.clientOffset = 0, 0
					f.state = restoreCopy(t, f.state)
					_, rejectedCount := f.runLoad(10 * time.Minute)
					require.Zero(t, rejectedCount)
					f.requireNoneExecutes(t, before)
					if offset < 0 || clocks != "client" {
						f.requireNoneExecutes(t, during)
					}
				})
			}
		}
	}
}

func TestClientClockInTheFutureAffectsNoOtherClient(t *testing.T) {
	for _, offset := range []time.Duration{5 * time.Minute, 100 * year} {
		f := newClockFixture()
		var rejected []*holdfastv1.ApplyRequest
		for range 3600 {
			f.clientOffset = offset
			rejected = append(rejected, f.newRequest())
			require.NotNil(t, f.applyRequest(rejected[len(rejected)-1]).Result.Error)
			f.clientOffset = 0
			_, rejectedCount := f.runLoad(time.Second)
			require.Zero(t, rejectedCount)
		}
		f.requireNoneExecutes(t, rejected)
		require.Less(t, f.state.Snapshot().CountRequests(), 1300)
	}
}

func TestRangeAheadOfTheClockIsDroppedAfterADay(t *testing.T) {
	t.Parallel()
	f := newClockFixture()
	f.leaderOffset, f.clientOffset = 30*time.Hour, 30*time.Hour
	f.runLoad(time.Hour)
	f.leaderOffset, f.clientOffset = 0, 0
	_, rejectedCount := f.runLoad(31 * time.Hour)
	require.Zero(t, rejectedCount)
}

func TestNoRequestExecutesTwiceUnderRandomClocks(t *testing.T) {
	t.Parallel()
	offsets := []time.Duration{0, 0, 0, 50 * time.Second, -4 * time.Minute, 4 * time.Minute, time.Hour, -time.Hour, year, -year}
	for seed := range uint64(10) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newClockFixture()
		var requests []*holdfastv1.ApplyRequest
		executed := map[string]bool{}
		for range 15000 {
			f.now = f.now.Add(time.Duration(random.IntN(3000)) * time.Millisecond)
			if random.IntN(150) == 0 {
				f.leaderOffset = offsets[random.IntN(len(offsets))] * time.Duration(1+random.IntN(5))
				f.clientOffset = f.leaderOffset
				if random.IntN(4) == 0 {
					f.clientOffset = offsets[random.IntN(len(offsets))]
				}
			}
			requests = append(requests, f.newRequest())
			for _, request := range []*holdfastv1.ApplyRequest{requests[len(requests)-1], requests[random.IntN(len(requests))]} {
				if len(f.applyRequest(request).Changes) > 0 {
					require.False(t, executed[request.RequestId], "seed %d, request_id %s", seed, request.RequestId)
					executed[request.RequestId] = true
				}
			}
		}
		require.Greater(t, len(executed), len(requests)/3)
	}
}

func TestRejectionForAFutureTimeIsFinalUnlessItSaysOtherwise(t *testing.T) {
	for _, lead := range []time.Duration{5 * time.Minute, 14 * time.Minute, 25 * time.Minute, time.Hour} {
		f := newClockFixture()
		f.clientOffset = lead
		request := f.newRequest()
		rejection := f.applyRequest(request).Result.Error
		f.clientOffset = 0
		f.runLoad(lead + 2*time.Minute + 40*time.Second)
		if f.applyRequest(request).Result.Error == nil {
			require.Greater(t, lead, 30*time.Minute)
			require.ErrorContains(t, rejection, "not final")
		}
	}
}

func TestRecordedFailuresTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	const requestCount = 120_000
	f := newClockFixture()
	newRejectedRequest := func() *holdfastv1.ApplyRequest {
		request := f.newRequest()
		request.Operations = []*holdfastv1.Operation{intenttest.Put(&holdfastv1.Port{Id: strings.Repeat("p", 255), Network: strings.Repeat("n", 255), Mac: "02:00:00:00:00:01"})}
		return request
	}
	for range requestCount {
		require.NotNil(t, f.applyRequest(newRejectedRequest()).Result.Error)
	}
	checkpointBytes, err := f.state.Snapshot().WriteTo(io.Discard)
	require.NoError(t, err)
	require.Less(t, checkpointBytes, int64(48<<20))

	// A replica that has loaded a checkpoint records the same.
	restored := *f
	restored.state = restoreCopy(t, f.state)
	request := newRejectedRequest()
	for _, replica := range []*clockFixture{f, &restored} {
		first, repeated := replica.applyRequest(request).Result, replica.applyRequest(request).Result
		require.ErrorContains(t, first.Error, "does not exist")
		require.True(t, repeated.Duplicate)
		require.Equal(t, first.Error.Code, repeated.Error.Code)
		require.ErrorContains(t, repeated.Error, "was rejected before")
	}

	for range 1 + requestCount/16/60 {
		f.now = f.now.Add(5 * time.Second)
		for range 120 {
			f.applyRequest(f.newRequest())
		}
	}
	request = newRejectedRequest()
	require.EqualError(t, f.applyRequest(request).Result.Error, f.applyRequest(request).Result.Error.Error(), "eviction has made room")
}
