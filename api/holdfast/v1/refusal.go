package holdfastv1

import (
	"errors"

	"connectrpc.com/connect"
)

// FindRefusal returns the Refused detail of the error of a call, or nil.
func FindRefusal(err error) *Refused {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			value, _ := detail.Value() // A detail that does not decode is not a refusal.
			if refused, ok := value.(*Refused); ok {
				return refused
			}
		}
	}
	return nil
}
