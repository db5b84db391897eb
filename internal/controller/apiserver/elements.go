package apiserver

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxListLength is above the limit of every list in a request. A list that is
	// only above its own limit is decoded, and gets the error that names that limit.
	maxListLength = 1 << 16
	// The approximate sizes of a decoded message and of a decoded scalar in a list.
	decodedMessageBytes = 96
	decodedScalarBytes  = 32
	// maxDecodedBytes is above the estimate for MaxRequestBytes of the shortest valid routes or IPs.
	maxDecodedBytes = 96 << 20
	// maxJSONDepth is above the nesting of every request.
	maxJSONDepth = 32
)

// elementCounter estimates the decoded size of a request without allocating. Two
// bytes encode an empty message, so the encoded size alone bounds neither memory
// nor time. Its scans ignore malformed input, which the decoder rejects.
type elementCounter struct{ decodedBytes int }

func (c *elementCounter) addElement(byteCount int) error {
	c.decodedBytes += byteCount
	if c.decodedBytes > maxDecodedBytes {
		return newLimitError("the request has too many elements: it would take more than %d bytes to decode", maxDecodedBytes)
	}
	return nil
}

func newListLengthError(name string) error {
	return newLimitError("%s has more than %d elements", name, maxListLength)
}

func (c *elementCounter) scanBinary(encoded []byte, descriptor protoreflect.MessageDescriptor) error {
	fields := descriptor.Fields()
	var field protoreflect.FieldDescriptor
	for listLength := 1; len(encoded) > 0; listLength++ {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[max(tagLength, 0):])
		if tagLength < 0 || valueLength < 0 {
			// The generated decoder accepts some encodings that protowire does not, so the rest counts as empty messages.
			return c.addElement(len(encoded) / 2 * decodedMessageBytes)
		}
		value := encoded[tagLength : tagLength+valueLength]
		encoded = encoded[tagLength+valueLength:]
		if field == nil || field.Number() != number {
			field, listLength = fields.ByNumber(number), 1
		}
		var err error
		switch {
		case field == nil:
		case listLength > maxListLength:
			err = newListLengthError(string(field.Name()))
		case field.Kind() == protoreflect.MessageKind:
			nested, _ := protowire.ConsumeBytes(value)
			if err = c.addElement(decodedMessageBytes); err == nil {
				err = c.scanBinary(nested, field.Message())
			}
		case field.IsList():
			err = c.addElement(decodedScalarBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *elementCounter) scanJSON(encoded []byte) (err error) {
	// listLengths has 0 for each open object, and the number of elements for each open array.
	listLengths := make([]int, 1, maxJSONDepth)
	for index := 0; index < len(encoded) && err == nil; index++ {
		innermost := &listLengths[len(listLengths)-1]
		switch character := encoded[index]; {
		case character == '"':
			for index++; index < len(encoded) && encoded[index] != '"'; index++ {
				if encoded[index] == '\\' {
					index++
				}
			}
			if *innermost > 0 {
				err = c.addElement(decodedScalarBytes)
			}
		case (character == '{' || character == '[') && len(listLengths) == maxJSONDepth:
			err = newLimitError("the request is nested more than %d levels deep", maxJSONDepth-1)
		case character == '{':
			listLengths, err = append(listLengths, 0), c.addElement(decodedMessageBytes)
		case character == ':': // The member may be an entry of a map.
			err = c.addElement(decodedScalarBytes)
		case character == '[':
			listLengths = append(listLengths, 1)
		case character == '}' || character == ']':
			listLengths = listLengths[:max(1, len(listLengths)-1)]
		case character == ',' && *innermost == maxListLength:
			err = newListLengthError("a list")
		case character == ',' && *innermost > 0:
			*innermost++
		}
	}
	return err
}
