package controller

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi/peerapiconnect"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
)

// requireMember restricts handler to members and outgoing voters. The role in a
// certificate is not enough: a spare or removed controller has it too.
func (c *controller) requireMember(path string, handler http.Handler) (string, http.Handler) {
	errorWriter := connect.NewErrorWriter(apiserver.HandlerOptions)
	return path, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		caller := apiserver.GetCaller(request.Context())
		if c.node.IsPeer(caller.Name) {
			// A report states its incarnation, which the caller shows to an operator.
			if err := peers.CheckIncarnation(request.Header, c.node); err != nil && request.URL.Path != peerapiconnect.PeerServiceGetReportProcedure {
				_ = errorWriter.Write(response, request, err)
			} else {
				handler.ServeHTTP(response, request)
			}
			return
		}
		err := newError(connect.CodePermissionDenied, "identity %s may not call %s: controller %s does not know it as a member", caller.Text, request.URL.Path, c.config.Name)
		c.recordRejection(caller, request.URL.Path, err)
		_ = errorWriter.Write(response, request, err) // It fails only if the client is gone.
	})
}
