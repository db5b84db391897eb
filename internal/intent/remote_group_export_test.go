package intent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestNewClusterAcceptsTheRulesOfAnUpgradedOne(t *testing.T) {
	var operations []*holdfastv1.Operation
	for index := range 1000 {
		id := fmt.Sprint("group-", index)
		operations = append(operations, intenttest.Put(&holdfastv1.SecurityGroup{Id: id, Tenant: "acme"}),
			intenttest.Put(&holdfastv1.SecurityRule{Id: id, SecurityGroup: "group-0", Direction: "ingress", Protocol: "tcp", PortMin: 22, PortMax: 22, RemoteGroup: id}))
	}
	upgraded := intent.NewStateAt(intent.FeatureVersion3)
	require.Nil(t, intenttest.Apply(upgraded, intenttest.NewRequest(operations...)).Result.Error)
	require.Nil(t, upgraded.Apply(upgraded.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion4)).Result.Error)
	require.Nil(t, intenttest.Apply(intent.NewState(), intenttest.NewRequest(operations...)).Result.Error, "the new cluster rejects the rules")
}
