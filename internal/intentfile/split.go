package intentfile

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// chunkSize is the amount of a large file that one goroutine parses. The
// chunks of a file together have the same line breaks as the file.
const chunkSize = 256 << 10

// splitYAML splits before documents, or before the elements of an unindented list.
func splitYAML(data []byte) [][]byte { return splitBeforeLines(data, "\n---\n", "\n---\r\n", "\n- ") }

// splitJSON splits JSON Lines between lines, and an array into smaller arrays.
func splitJSON(data []byte) (chunks [][]byte) {
	tokens := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	if token, err := tokens.ReadToken(); err != nil || token.Kind() != '[' {
		return splitBeforeLines(data, "\n{")
	}
	var opening []byte
	start := 0
	for tokens.SkipValue() == nil { // It fails at the end of the array.
		end := int(tokens.InputOffset())
		if end-start < chunkSize || tokens.PeekKind() != '{' {
			continue
		}
		comma := end + bytes.IndexByte(data[end:], ',')
		chunks = append(chunks, slices.Concat(opening, data[start:comma], []byte("]")))
		opening, start = []byte("["), comma+1
	}
	return append(chunks, slices.Concat(opening, data[start:]))
}

// splitBeforeLines splits after the line break that starts one of separators.
func splitBeforeLines(data []byte, separators ...string) (chunks [][]byte) {
	for len(data) > 2*chunkSize {
		offset := -1
		for index := 0; index < len(separators) && offset < 0; index++ {
			offset = bytes.Index(data[chunkSize:2*chunkSize], []byte(separators[index]))
		}
		if offset < 0 {
			break
		}
		end := chunkSize + offset + len("\n")
		chunks, data = append(chunks, data[:end]), data[end:]
	}
	return append(chunks, data)
}
