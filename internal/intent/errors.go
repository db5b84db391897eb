package intent

import (
	"fmt"
	"strings"
)

// Error names the operation, resource, field and value, as far as they are known.
func (e *Error) Error() string {
	var message strings.Builder
	if e.OperationIndex != nil {
		fmt.Fprintf(&message, "operations[%d]: ", *e.OperationIndex)
	}
	if e.Kind != "" {
		fmt.Fprintf(&message, "%s %q: ", e.Kind, e.Id)
	}
	fmt.Fprintf(&message, "%s %q: %s", e.Field, e.Value, e.Reason)
	return message.String()
}

func newError(code Code, field string, value any, format string, arguments ...any) *Error {
	return &Error{
		Code:   code,
		Field:  field,
		Value:  truncateValue(fmt.Sprint(value)),
		Reason: fmt.Sprintf(format, arguments...),
	}
}

func newConflict(field string, value any, format string, arguments ...any) *Error {
	return newError(Code_FAILED_PRECONDITION, field, value, format, arguments...)
}

// truncateValue bounds the size of a recorded error and makes it valid in a protobuf string.
func truncateValue(value string) string {
	if len(value) > MaxNameLength {
		value = value[:MaxNameLength] + "..."
	}
	return strings.ToValidUTF8(value, "?")
}

// attributeTo adds the position and resource of source to e. It returns nil if e is nil.
func (e *Error) attributeTo(source *operation) *Error {
	if e != nil {
		e.OperationIndex = new(uint32(source.index))
		e.Kind, e.Id = source.kind.String(), truncateValue(source.id)
	}
	return e
}

// field is the path of a request field. It is formatted only for an error.
type field struct {
	name string
	// position is the index in the list called name plus 1, or 0 if that is not a list.
	position int
	member   string
}

func newElementField(list string, index int, member string) field {
	return field{list, index + 1, member}
}

func (f field) String() string {
	switch {
	case f.position == 0:
		return f.name
	case f.member == "":
		return fmt.Sprintf("%s[%d]", f.name, f.position-1)
	}
	return fmt.Sprintf("%s[%d].%s", f.name, f.position-1, f.member)
}
