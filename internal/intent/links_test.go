package intent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// linkGroupsTo makes the label "target" of a security group a link, until the end of the test.
func linkGroupsTo(t *testing.T, target Kind) {
	original, linking := kinds, securityGroupKind
	t.Cleanup(func() { kinds = original })
	linking.links = []*link{{
		field: "target", target: target, table: tableProviders, sharesTenant: true,
		getTargetID: func(referrer Resource) string { return referrer.GetMetadata().Labels.toMap()["target"] },
	}}
	descriptors := slices.Clone(kinds.all)
	descriptors[slices.Index(descriptors, &securityGroupKind)] = &linking
	kinds = newKindRegistry(descriptors...)
}

func TestAKindCanReferToARouterOrAPort(t *testing.T) {
	put := func(resource *holdfastv1.Resource) *holdfastv1.Operation {
		return &holdfastv1.Operation{Action: &holdfastv1.Operation_Put{Put: resource}}
	}
	deleteResource := func(kind Kind, id string) *holdfastv1.Operation {
		return &holdfastv1.Operation{Action: &holdfastv1.Operation_Delete{Delete: &holdfastv1.ResourceReference{Kind: kind.String(), Id: id}}}
	}
	putGroup := func(tenant, target string) *holdfastv1.Operation {
		return put(&holdfastv1.Resource{Kind: &holdfastv1.Resource_SecurityGroup{SecurityGroup: &holdfastv1.SecurityGroup{Id: "g", Tenant: tenant, Labels: map[string]string{"target": target}}}})
	}
	putNetwork := func(tenant string) *holdfastv1.Operation {
		return put(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: &holdfastv1.Network{Id: "n", Tenant: tenant}}})
	}
	putRouter := func(tenant string) *holdfastv1.Operation {
		return put(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Router{Router: &holdfastv1.Router{Id: "x", Tenant: tenant}}})
	}
	putPort := put(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Port{Port: &holdfastv1.Port{Id: "x", Network: "n", Mac: "02:00:00:00:00:01"}}})
	// The port moves to another tenant without an operation on it.
	for kind, target := range map[Kind]struct{ create, moveToBlue *holdfastv1.Operation }{KindRouter: {putRouter("red"), putRouter("blue")}, KindPort: {putPort, putNetwork("blue")}} {
		t.Run(kind.String(), func(t *testing.T) {
			linkGroupsTo(t, kind)
			state := NewState()
			apply := func(operations ...*holdfastv1.Operation) *Error {
				return state.Apply(state.GetVersion()+1, time.Time{}, &Command{Kind: &Command_Transaction{Transaction: &holdfastv1.ApplyRequest{Operations: operations}}}).Result.Error
			}
			require.ErrorContains(t, apply(putGroup("red", "x")), `target "x": the `+kind.String()+" does not exist")
			require.Nil(t, apply(putGroup("red", "x"), target.create, putNetwork("red")))
			require.ErrorContains(t, apply(deleteResource(kind, "x")), `cannot be deleted because security_group "g" refers to it`)
			require.ErrorContains(t, apply(putGroup("blue", "x")), `belongs to tenant "red", but security_group "g" refers to it`)
			require.ErrorContains(t, apply(target.moveToBlue), `belongs to tenant "blue", but security_group "g" refers to it`)
			require.Nil(t, apply(target.moveToBlue, putGroup("blue", "x")))
			require.Nil(t, apply(deleteResource(kind, "x"), deleteResource(KindSecurityGroup, "g")))
			require.Zero(t, state.current.tables[tableProviders].Len())
		})
	}
}
