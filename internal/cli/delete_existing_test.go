package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// repeatedDeleteService has a rejection without its cause for the request ID "first", and a success for the IDs that derive from it.
type repeatedDeleteService struct {
	api.UnimplementedIntentServiceHandler
}

func (repeatedDeleteService) Apply(_ context.Context, call *connect.Request[holdfastv1.ApplyRequest]) (*connect.Response[holdfastv1.ApplyResponse], error) {
	if call.Msg.RequestId == "first" {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(`operations[0]: request_id "first": %s`, intent.ReasonCauseNotKept))
	}
	return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("was already used for a request with a different payload, which was applied at version 7"))
}

func (repeatedDeleteService) Get(context.Context, *connect.Request[holdfastv1.GetRequest]) (*connect.Response[holdfastv1.GetResponse], error) {
	return connect.NewResponse(&holdfastv1.GetResponse{Resource: &holdfastv1.Resource{Version: 9}}), nil
}

func (repeatedDeleteService) List(context.Context, *connect.Request[holdfastv1.ListRequest]) (*connect.Response[holdfastv1.ListResponse], error) {
	return connect.NewResponse(&holdfastv1.ListResponse{Version: 9}), nil
}

// newTestOperator returns an operator whose only controller consists of the two services.
func newTestOperator(t *testing.T, intentService api.IntentServiceHandler, clusterService api.ClusterServiceHandler) *operator {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleController, Name: "c0"})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle(api.NewIntentServiceHandler(intentService))
	mux.Handle(api.NewClusterServiceHandler(clusterService))
	server := &http.Server{Handler: mux, TLSConfig: credentials.NewServerConfig()}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { server.Close() })
	apiClient, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, TLS: credentials.NewClientConfig("")})
	require.NoError(t, err)
	t.Cleanup(apiClient.Close)
	o := &operator{command: new(cobra.Command), client: apiClient, timeout: time.Minute}
	o.command.SetContext(t.Context())
	return o
}

func TestRepeatedDeleteFindsItsOutcomeBehindARejectionWithoutACause(t *testing.T) {
	o := newTestOperator(t, repeatedDeleteService{}, api.UnimplementedClusterServiceHandler{})
	items := []intentfile.Item{{Operation: newDeleteOperation(intentfile.Name{Kind: "port", ID: "p"})}}
	for _, commitItems := range []func(*holdfastv1.ApplyRequest, []intentfile.Item, bool) (writeResult, error){o.deleteAllOrFail, o.applyWithFileVersions} {
		result, err := commitItems(&holdfastv1.ApplyRequest{RequestId: "first"}, items, true)
		require.NoError(t, err)
		require.EqualValues(t, 7, result.Version)
	}
}
