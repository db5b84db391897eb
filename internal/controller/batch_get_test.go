package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestBatchGet(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	large := putNetwork("large", "10.0.2.0/24")
	network := large.GetPut().GetNetwork()
	network.Labels = map[string]string{}
	for _, key := range "abcdefgh" {
		network.Labels[string(key)] = strings.Repeat("v", 120)
		network.Labels[strings.Repeat(string(key), 100)] = ""
	}
	for index := range 255 {
		network.Cidrs = append(network.Cidrs, fmt.Sprintf("10.100.%d.0/24", index))
	}
	f.apply(putNetwork("a", "10.0.0.0/24"), putNetwork("b", "10.0.1.0/24"), large)
	batchGet := f.client.Intent().BatchGet

	response := mustCall(f, batchGet, &holdfastv1.BatchGetRequest{Kind: "network", Ids: []string{"b", "absent", "a"}})
	require.Len(t, response.Resources, 2)
	require.Empty(t, response.UnreadIds)
	for index, id := range []string{"b", "a"} {
		expected := mustCall(f, f.client.Intent().Get, &holdfastv1.GetRequest{Kind: "network", Id: id})
		require.True(t, expected.Resource.EqualVT(response.Resources[index]), id)
		require.GreaterOrEqual(t, response.Version, expected.Resource.Version)
	}

	ids := slices.Repeat([]string{"large"}, 1000)
	response = mustCall(f, batchGet, &holdfastv1.BatchGetRequest{Kind: "network", Ids: ids})
	require.NotEmpty(t, response.UnreadIds)
	require.Equal(t, intent.MaxPageBytes/response.Resources[0].SizeVT(), len(response.Resources))
	require.Len(t, response.UnreadIds, len(ids)-len(response.Resources))

	f.requireOutcome(getCallError(f, batchGet, &holdfastv1.BatchGetRequest{Kind: "network", Ids: append(ids, "a")}), "invalid_argument", "ids has 1001 elements")
	f.requireOutcome(getCallError(f, batchGet, &holdfastv1.BatchGetRequest{Ids: []string{"a"}}), "invalid_argument", "kind")
}
