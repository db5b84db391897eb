package goruntime

import (
	"testing"
)

func TestGCPercentKeepsTheHeapGoalAndAMinimumHeadroom(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: maxGCPercent, heapGoalBytes / 4: 300, heapGoalBytes / 2: 100, heapGoalBytes: minGCPercent, 10 * heapGoalBytes: minGCPercent} {
		if percent := computeGCPercent(liveBytes); percent != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, percent, expected)
		}
	}
}
