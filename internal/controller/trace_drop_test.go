package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestTraceConfirmsNoDropOnASwitchThatLacksTheIntent(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	operations := []*holdfastv1.Operation{putNetwork("shared", "10.0.0.0/24"), intenttest.Put(&holdfastv1.SecurityGroup{Id: "open", Tenant: "acme"})}
	var fleets []*cluster.Fleet
	for index, direction := range []string{"ingress", "egress"} {
		port := putPort(index)
		port.GetPut().GetPort().SecurityGroups = []string{"open"}
		operations = append(operations, putHypervisor(index), port, intenttest.Put(&holdfastv1.SecurityRule{Id: direction, SecurityGroup: "open", Direction: direction}))
		fleet, err := f.StartFleet(f.ctx, 1, fmt.Sprint("--first-index=", index))
		f.requireNoError(err)
		fleets = append(fleets, fleet)
	}
	f.apply(operations...)
	tracePacket := func(source, destination string) *holdfastv1.TraceResponse {
		return mustCall(f, f.client.Switches().Trace, &holdfastv1.TraceRequest{SourcePort: source, Destination: destination})
	}
	waitForVerdict := func(expected, source, destination string) {
		f.waitUntil(func() error {
			if traced := tracePacket(source, destination); traced.Verdict != expected {
				return fmt.Errorf("the verdict is %s, expected %s: %s", traced.Verdict, expected, traced.Reason)
			}
			return nil
		})
	}
	waitForVerdict("delivered", "port-0", "port-1")

	fleets[1].Kill()
	version := f.apply(intenttest.Delete(intent.KindSecurityRule, "ingress"))
	f.requireNoError(fleets[0].WaitForVersion(f.ctx, version))
	for source, destination := range map[string]string{"port-0": "port-1", "port-1": "10.0.0.200"} {
		traced := tracePacket(source, destination)
		require.Equal(t, "unknown", traced.Verdict, traced.Reason)
		require.Contains(t, traced.Reason, "The intent drops the packet, but no agent confirms")
	}
	waitForVerdict("dropped", "port-0", "10.0.0.200")

	_, err := f.StartFleet(f.ctx, 1, "--first-index=1")
	f.requireNoError(err)
	waitForVerdict("dropped", "port-0", "port-1")

	migrating := putPort(1)
	migrating.GetPut().GetPort().MigrationTarget = "hv-2"
	f.apply(putHypervisor(2), migrating)
	traced := tracePacket("port-0", "port-1")
	require.Equal(t, "unknown", traced.Verdict, traced.Reason)
	require.Contains(t, traced.Reason, "The intent drops the packet, but no agent confirms that the switch of hv-2")
}
