package client

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
)

// connectOptions selects the generated marshalers and disables compression,
// which costs more than it saves on a data center network.
var connectOptions = connect.WithClientOptions(
	connect.WithCodec(generatedCodec{}),
	connect.WithAcceptCompression("gzip", nil, nil),
	WithSchemaVersion(),
)

// encodedMessage is a message that is marshaled once for all its attempts.
type encodedMessage []byte

// MarshalVT returns a copy, because Connect adds the result to its buffer pool and overwrites it later.
func (m *encodedMessage) MarshalVT() ([]byte, error) { return bytes.Clone(*m), nil }

// UnmarshalVT copies data, whose buffer Connect reuses.
func (m *encodedMessage) UnmarshalVT(data []byte) error {
	*m = bytes.Clone(data)
	return nil
}

// generatedCodec is the protobuf codec without reflection.
type generatedCodec struct{}

func (generatedCodec) Name() string { return "proto" }

func (generatedCodec) Marshal(message any) ([]byte, error) {
	if marshaler, ok := message.(interface{ MarshalVT() ([]byte, error) }); ok {
		return marshaler.MarshalVT()
	}
	return nil, fmt.Errorf("message type %T has no MarshalVT method", message)
}

func (generatedCodec) Unmarshal(data []byte, message any) error {
	if unmarshaler, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		return unmarshaler.UnmarshalVT(data)
	}
	return fmt.Errorf("message type %T has no UnmarshalVT method", message)
}
