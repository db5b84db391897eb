package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"testing/iotest"
)

func TestReaderContinuesAfterTimeoutInsideFrame(t *testing.T) {
	expected := &Reply{Id: 7, Flows: slices.Repeat([]string{"table=0,actions=drop"}, 1000)}
	stream := AppendMessage(AppendMessage(nil, expected), expected)
	reader := NewReader(iotest.TimeoutReader(iotest.HalfReader(bytes.NewReader(stream))), MaxAgentFrameSize)
	if _, err := reader.ReadFrame(); !errors.Is(err, iotest.ErrTimeout) {
		t.Fatalf("got error %v, expected a timeout", err)
	}
	for range 2 {
		frame, err := reader.ReadFrame()
		reply := &Reply{}
		if err != nil || frame.Type != TypeReply || reply.UnmarshalVT(frame.Payload) != nil || !reply.EqualVT(expected) {
			t.Fatalf("got frame of type %d with %d bytes, error %v", frame.Type, len(frame.Payload), err)
		}
	}
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	reader := NewReader(bytes.NewReader([]byte{byte(TypeBlocks), 0xff, 0xff, 0xff, 0xff}), MaxControllerFrameSize)
	if _, err := reader.ReadFrame(); !errors.Is(err, ErrFrameTooLarge) {
		t.Fatalf("got error %v, expected ErrFrameTooLarge", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(AppendMessage(AppendMessage(nil, &Hello{Hypervisor: "hv-0", Partitions: []uint64{17}}), &Probe{Nonce: 1}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := NewReader(iotest.OneByteReader(bytes.NewReader(stream)), 1<<12)
		var copied []byte
		for {
			frame, err := reader.ReadFrame()
			if errors.Is(err, io.EOF) || errors.Is(err, ErrFrameTooLarge) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			copied = frame.AppendTo(copied)
		}
		if !bytes.HasPrefix(stream, copied) {
			t.Fatalf("frames %x are not a prefix of the stream %x", copied, stream)
		}
	})
}

const hypervisorCount = 20000

func getFirstChoices(controllers ...Controller) []string {
	var choices []string
	for index := range hypervisorCount {
		RankControllers(fmt.Sprintf("hv-%d", index), controllers)
		choices = append(choices, controllers[0].Name)
	}
	return choices
}

func TestPlacementFollowsWeights(t *testing.T) {
	controllers := []Controller{{Name: "a", Weight: 1}, {Name: "b", Weight: 1}, {Name: "c", Weight: 2}, {Name: "drained"}}
	counts := map[string]float64{}
	for _, name := range getFirstChoices(controllers...) {
		counts[name]++
	}
	for _, controller := range controllers {
		if expected := hypervisorCount * controller.Weight / 4; math.Abs(counts[controller.Name]-expected) > expected/20 {
			t.Errorf("%s is the first choice of %.0f hypervisors, expected about %.0f", controller.Name, counts[controller.Name], expected)
		}
	}
}

func TestDepartureMovesOnlyItsShareAndSpreadsIt(t *testing.T) {
	survivors := []Controller{{Name: "a", Weight: 1}, {Name: "b", Weight: 1}, {Name: "c", Weight: 1}, {Name: "d", Weight: 1}}
	before, after := getFirstChoices(append(slices.Clone(survivors), Controller{Name: "e", Weight: 1})...), getFirstChoices(survivors...)
	received := map[string]int{}
	for index := range before {
		if before[index] == "e" {
			received[after[index]]++
		} else if before[index] != after[index] {
			t.Fatalf("hv-%d moves from %s to %s", index, before[index], after[index])
		}
	}
	for _, survivor := range survivors {
		if count := received[survivor.Name]; count < 850 || count > 1150 {
			t.Errorf("%s receives %d hypervisors, expected about 1000", survivor.Name, count)
		}
	}
}
