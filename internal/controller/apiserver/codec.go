package apiserver

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/presence"
)

const (
	// MaxRequestBytes is the highest Policy.MaxRequestBytes.
	MaxRequestBytes = 16 << 20
	// MaxStreamMessageBytes is the size limit of one message in a stream of requests.
	MaxStreamMessageBytes = 1 << 20
	// defaultMaxRequestBytes suffices for a request without lists.
	defaultMaxRequestBytes = 64 << 10
)

// HandlerOptions configures every handler of a Server. Compression is off: on
// a data center network it costs more than it saves, and a compressed request
// would evade the accounting of request bytes.
var HandlerOptions = connect.WithHandlerOptions(
	connect.WithCodec(BinaryCodec{}),
	connect.WithCodec(jsonCodec{"json"}),
	connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
	connect.WithCompression("gzip", nil, nil),
	connect.WithInterceptors(connect.UnaryInterceptorFunc(boundUnaryCall)),
)

type generatedMessage interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// BinaryCodec is the protobuf codec without reflection.
type BinaryCodec struct{}

// Name implements connect.Codec.
func (BinaryCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (BinaryCodec) Marshal(message any) ([]byte, error) {
	if generated, ok := message.(generatedMessage); ok {
		return generated.MarshalVT()
	}
	return proto.Marshal(message.(proto.Message)) // The status message of a gRPC error.
}

// Unmarshal implements connect.Codec.
func (BinaryCodec) Unmarshal(data []byte, message any) error {
	if generated, ok := message.(generatedMessage); ok {
		return generated.UnmarshalVT(data)
	}
	return proto.Unmarshal(data, message.(proto.Message))
}

// jsonCodec writes the field names of the .proto files. Unlike Connect's own
// codec, it rejects unknown fields: a misspelled field must not be ignored.
// It also rejects blank fields that would widen the request.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message.(proto.Message))
	if err != nil {
		return nil, err
	}
	return presence.CompletePortRanges(encoded)
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	data = bytes.TrimPrefix(data, []byte("\ufeff")) // Windows editors start a file with a byte order mark.
	if len(data) == 0 {
		return fmt.Errorf("request body is empty: expected a JSON object for %s", proto.MessageName(message.(proto.Message)))
	}
	if request, isStreamed := message.(*holdfastv1.ApplyStreamRequest); isStreamed {
		return unmarshalStreamRequest(data, request)
	}
	return unmarshalJSON(data, message.(proto.Message))
}

// IsRetriable reports whether request, which may be nil, has both fields with which a client sends several attempts.
func IsRetriable(request *holdfastv1.ApplyRequest) bool {
	return request.GetRequestId() != "" && request.IssuedAt != nil && !request.DryRun
}

// unmarshalJSON leaves an unknown or blank field of a retriable request to GetDecodingError, so that its rejection can be recorded.
func unmarshalJSON(data []byte, message proto.Message) error {
	// CheckJSON rejects unknown fields, with their path and the valid names.
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, message); err != nil {
		return err
	}
	err := presence.CheckJSON(data, message.ProtoReflect())
	request, _ := message.(*holdfastv1.ApplyRequest)
	if call, isStreamed := message.(*holdfastv1.ApplyCall); isStreamed {
		request = call.Request
	}
	if err != nil && IsRetriable(request) {
		setDecodingError(request, err)
		return nil
	}
	return err
}
