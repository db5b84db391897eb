package intent_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestEveryKindKeepsItsLabels(t *testing.T) {
	state := intent.NewState()
	applyValid(t, state, strings.ReplaceAll(baseIntent, "{id: ", `{labels: {owner: nova, empty: ""}, id: `))
	// This resolves port "a" again, and replaces the labels of the hypervisor and of port "b".
	applyValid(t, state, `
		hypervisor: {id: hv-0, tunnel_ip: 192.0.2.9}
		port: {id: b, network: web, mac: "02:00:00:00:00:0b", labels: {owner: other}}`)
	snapshot := restoreCopy(t, state).Snapshot()
	listNames := func(labels map[string]string) (names []string) {
		for _, resource := range listAll(t, snapshot, intent.Filter{Labels: labels}, 3) {
			require.Subset(t, resource.GetLabels(), labels)
			names = append(names, getName(resource))
		}
		return names
	}
	unchanged := listNames(map[string]string{"owner": "nova", "empty": ""})
	require.Len(t, unchanged, 11)
	require.Contains(t, unchanged, "port/a")
	require.NotContains(t, unchanged, "hypervisor/hv-0")
	require.Equal(t, []string{"port/b"}, listNames(map[string]string{"owner": "other"}))
	require.Empty(t, listNames(map[string]string{"owner": "other", "empty": ""}))
}

func TestInvalidLabelsAreRejected(t *testing.T) {
	newLabels := func(count, valueLength int) map[string]string {
		labels := map[string]string{}
		for index := range count {
			labels[fmt.Sprintf("%02d", index)] = strings.Repeat("v", valueLength)
		}
		return labels
	}
	check := func(labels map[string]string) error {
		return intent.CheckRequest(intenttest.NewRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "g", Tenant: "t", Labels: labels})))
	}
	require.NoError(t, check(newLabels(64, 30)))
	for message, labels := range map[string]map[string]string{
		`labels "65": the element count exceeds the limit of 64`: newLabels(65, 0),
		`labels "2112": the byte count`:                          newLabels(64, 31),
		`labels "": must be a nonempty key`:                      {"": "v"},
		`labels "a=b": must be a nonempty key without "="`:       {"a=b": "v"},
		`labels[key] "a\nb": must be UTF-8`:                      {"key": "a\nb"},
		"has 256 bytes":                                          newLabels(1, 256),
	} {
		require.ErrorContains(t, check(labels), message)
	}
}

func TestLabelsArePartOfThePayload(t *testing.T) {
	state := intent.NewState()
	apply := func(labels string) *intent.Result {
		request := parseRequest(t, "security_group: {id: g, tenant: t, labels: "+labels+"}")
		request.RequestId = "one"
		return intenttest.Apply(state, request).Result
	}
	require.Nil(t, apply("{a: x, b: y}").Error)
	require.True(t, apply("{b: y, a: x}").Duplicate)
	require.Equal(t, intent.Code_INVALID_ARGUMENT, apply("{a: x, b: z}").Error.GetCode())
}
