package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func TestCrashIsDatedFromTheLastAnsweredPoll(t *testing.T) {
	m := &Monitor{controllers: []controllerState{{name: "a"}}}
	status := &holdfastv1.LocalStatus{Ready: true, Current: true, Role: "leader", Term: 1}
	m.recordSample(0, Sample{SentAt: time.Now(), Condition: Healthy, Status: status})
	// The answer to this poll is lost once, so the next poll is sent 200 ms after the crash.
	lastAnswered := time.Now().Add(time.Second)
	m.recordSample(0, Sample{SentAt: lastAnswered, Condition: Healthy, Status: status})
	m.recordSample(0, Sample{SentAt: lastAnswered.Add(205 * time.Millisecond), Condition: Unreachable})
	require.Equal(t, Transition{Time: lastAnswered, Condition: Unreachable, WasLeader: true}, m.GetTransitions(0)[1])
}

func TestUsageAddsUpAcrossRestarts(t *testing.T) {
	total, previous := Usage{SentBytes: map[string]float64{}}, Usage{}
	for _, scrape := range []Usage{
		{CPUSeconds: 5, NetworkBytes: 100, SentBytes: map[string]float64{"delta": 50}},
		{CPUSeconds: 1, NetworkBytes: 130, SentBytes: map[string]float64{"delta": 20}},
	} {
		total.addScrape(previous, scrape)
		previous = scrape
	}
	require.Equal(t, Usage{CPUSeconds: 6, NetworkBytes: 130, SentBytes: map[string]float64{"delta": 70}}, total)
}
