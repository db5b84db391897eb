package client

import (
	"context"
	"strings"

	"connectrpc.com/connect"
)

// reasonReusedRequestID ends the previous release's rejection of a reused request_id. This release adds the first request's outcome.
const reasonReusedRequestID = "was already used for a request with a different payload"

// completeRejection returns err, the result of an Apply of payload. If that omits the outcome of a reused request_id,
// it returns the rejection of an upgraded controller instead, if one answers.
func (p *pool) completeRejection(ctx context.Context, payload encodedMessage, err error) error {
	if err == nil || connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.HasSuffix(err.Error(), reasonReusedRequestID) {
		return err
	}
	for _, target := range p.getEndpoints() {
		if target.isResponsive() && !p.isOfEarlierRelease(target) {
			_, other := target.applyStub.CallUnary(ctx, connect.NewRequest(&payload))
			if connect.CodeOf(other) == connect.CodeInvalidArgument {
				return other
			}
		}
	}
	return err
}
