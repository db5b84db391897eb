package apiserver

import (
	"cmp"
	"errors"
	"maps"
	"strings"

	"connectrpc.com/connect"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// decodingErrorField is the unknown field in which an ApplyCall or an ApplyRequest passes its error from the codec, which has no other result, to the handler.
const decodingErrorField = protowire.MaxValidNumber

// deferredChecks leaves the validation of names and strings to the decoding of each call.
var deferredChecks = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// unmarshalStreamRequest decodes each call by itself, so that an invalid one does not end the stream. Only its call_id must be valid.
func unmarshalStreamRequest(data []byte, message *holdfastv1.ApplyStreamRequest) error {
	var encoded struct {
		Calls []jsontext.Value `json:"calls"`
	}
	if err := json.Unmarshal(data, &encoded, deferredChecks, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	for _, value := range encoded.Calls {
		call := new(holdfastv1.ApplyCall)
		if cause := unmarshalJSON(value, call); cause != nil {
			if err := unmarshalCallID(value, call); err != nil {
				return errors.Join(cause, err)
			}
			setDecodingError(call, cause)
		}
		message.Calls = append(message.Calls, call)
	}
	return nil
}

// unmarshalCallID resets call, and sets only its call_id.
func unmarshalCallID(value jsontext.Value, call *holdfastv1.ApplyCall) error {
	var fields map[string]jsontext.Value
	if err := json.Unmarshal(value, &fields, deferredChecks); err != nil {
		return err
	}
	maps.DeleteFunc(fields, func(name string, _ jsontext.Value) bool { return name != "call_id" && name != "callId" })
	identifier, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(identifier, call)
}

// CheckCall returns the error of a call that could not be decoded, or that has a field which this release does not know.
func CheckCall(call *holdfastv1.ApplyCall) error {
	if len(call.ProtoReflect().GetUnknown()) == 0 {
		return nil
	}
	return cmp.Or[error](GetDecodingError(call), connect.NewError(connect.CodeInvalidArgument, errors.New("ApplyCall has an unknown field")))
}

func setDecodingError(message proto.Message, cause error) {
	field := protowire.AppendTag(nil, decodingErrorField, protowire.BytesType)
	message.ProtoReflect().SetUnknown(protowire.AppendString(field, cause.Error()))
}

// GetDecodingError returns the error that the codec has left in decoded, or nil.
func GetDecodingError(decoded proto.Message) error {
	unknown := decoded.ProtoReflect().GetUnknown()
	number, wireType, length := protowire.ConsumeTag(unknown)
	if number != decodingErrorField || wireType != protowire.BytesType {
		return nil
	}
	message, _ := protowire.ConsumeString(unknown[length:])
	return connect.NewError(connect.CodeInvalidArgument, errors.New(strings.ToValidUTF8(message, "?")))
}
