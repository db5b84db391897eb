package client

import (
	"context"
	"strconv"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

var schemaVersionText = strconv.Itoa(int(holdfastv1.SchemaVersion))

// WithSchemaVersion lets the puts of a generated stub clear the fields that this release knows, as those of a Client can.
func WithSchemaVersion() connect.ClientOption {
	return connect.WithInterceptors(schemaVersionInterceptor{})
}

type schemaVersionInterceptor struct{}

func (schemaVersionInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		request.Header().Set(holdfastv1.SchemaVersionHeader, schemaVersionText)
		return next(ctx, request)
	}
}

func (schemaVersionInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		stream := next(ctx, spec)
		stream.RequestHeader().Set(holdfastv1.SchemaVersionHeader, schemaVersionText)
		return stream
	}
}

func (schemaVersionInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}
