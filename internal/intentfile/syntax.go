package intentfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// syntaxError is an error of the YAML or JSON parser, as opposed to the schema.
type syntaxError struct{ error }

// A parser passes each top-level node of data to the decoder.
type parser func(decoder *nodeDecoder, data []byte) error

// Decode parses one file. name appears in locations and errors.
func Decode(name string, data []byte) (Content, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return Content{}, fmt.Errorf("%s: %w", name, err)
	}
	if text := bytes.TrimSpace(data); !bytes.HasPrefix(text, []byte("{")) && !bytes.HasPrefix(text, []byte("[")) {
		return parseFile(name, data, parseYAML, splitYAML(data))
	}
	content, err := parseFile(name, data, parseJSON, splitJSON(data))
	if errors.As(err, new(syntaxError)) && !strings.Contains(strings.ToLower(filepath.Ext(name)), "json") {
		return parseFile(name, data, parseYAML, splitYAML(data)) // YAML flow style also starts with a bracket.
	}
	return content, err
}

// parseFile parses the chunks of data in parallel. A split that is not between
// two items, or that separates an alias from its anchor, makes a chunk fail;
// data is then parsed whole, which also gives a syntax error its line number.
func parseFile(name string, data []byte, parse parser, chunks [][]byte) (Content, error) {
	if len(chunks) > 1 {
		if content, err := parseChunks(name, chunks, parse); !errors.As(err, new(syntaxError)) {
			return content, err
		}
	}
	return parseChunks(name, [][]byte{data}, parse)
}

func parseChunks(name string, chunks [][]byte, parse parser) (Content, error) {
	decoders, chunkErrors := make([]*nodeDecoder, len(chunks)), make([]error, len(chunks))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	lineOffset := 0
	for index, chunk := range chunks {
		decoders[index] = newNodeDecoder(name, lineOffset, len(chunk))
		lineOffset += bytes.Count(chunk, []byte("\n"))
		workers.Go(func() error {
			chunkErrors[index] = parse(decoders[index], chunk)
			return nil
		})
	}
	_ = workers.Wait() // chunkErrors keeps the errors in file order.
	var content Content
	for index, decoder := range decoders {
		if chunkErrors[index] != nil {
			return Content{}, chunkErrors[index]
		}
		content.append(decoder.content)
	}
	return content, nil
}

func parseYAML(decoder *nodeDecoder, data []byte) error {
	documents := yaml.NewDecoder(bytes.NewReader(data))
	for {
		var document yaml.Node
		if err := documents.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return syntaxError{fmt.Errorf("%s: %w%s", decoder.file, err, quoteErrorLine(err, data))}
		}
		if err := decoder.decodeDocument(document.Content[0]); err != nil {
			return err
		}
	}
}

// quoteErrorLine shows the line that a YAML error names, with invisible
// characters such as tabs and no-break spaces escaped.
func quoteErrorLine(err error, data []byte) string {
	var lineNumber int
	_, _ = fmt.Sscanf(err.Error(), "yaml: line %d:", &lineNumber) // An error without a line leaves 0.
	for line := range bytes.Lines(data) {
		lineNumber--
		if lineNumber == 0 {
			return fmt.Sprintf(" (at or after %+.80q)", bytes.TrimRight(line, "\r\n"))
		}
	}
	return ""
}

// jsonReader converts JSON to YAML nodes, so that both formats share one decoder.
type jsonReader struct {
	tokens *jsontext.Decoder
	data   []byte
	// line is the line number at offset.
	line   int
	offset int64
}

// parseJSON reads a sequence of JSON values. It streams the elements of a
// top-level array, which can be a whole export.
func parseJSON(decoder *nodeDecoder, data []byte) error {
	// nodeDecoder reports duplicate names together with their resource.
	reader := jsonReader{tokens: jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true)), data: data, line: 1}
	for {
		var node *yaml.Node
		var err error
		if kind, depth := reader.tokens.PeekKind(), reader.tokens.StackDepth(); kind == '[' && depth == 0 || kind == ']' {
			_, err = reader.tokens.ReadToken()
		} else {
			node, err = reader.readNode()
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			var position *jsontext.SyntacticError
			if errors.As(err, &position) {
				reader.advanceTo(position.ByteOffset)
				err = position.Err
			}
			return syntaxError{fmt.Errorf("%s:%d: invalid JSON: %w", decoder.file, reader.line, err)}
		case node != nil:
			if err := decoder.decodeItem(node); err != nil {
				return err
			}
		}
	}
}

func (r *jsonReader) advanceTo(offset int64) {
	offset = min(max(offset, r.offset), int64(len(r.data)))
	r.line += bytes.Count(r.data[r.offset:offset], []byte("\n"))
	r.offset = offset
}

func (r *jsonReader) readNode() (*yaml.Node, error) {
	token, err := r.tokens.ReadToken()
	if err != nil {
		return nil, err
	}
	r.advanceTo(r.tokens.InputOffset())
	node := &yaml.Node{Line: r.line, Kind: yaml.ScalarNode}
	switch token.Kind() {
	case '{':
		node.Kind = yaml.MappingNode
	case '[':
		node.Kind = yaml.SequenceNode
	case 'n':
		node.Tag = nullTag
		return node, nil
	default:
		node.Value = token.String()
		return node, nil
	}
	for kind := r.tokens.PeekKind(); kind != '}' && kind != ']'; kind = r.tokens.PeekKind() {
		child, err := r.readNode()
		if err != nil {
			return nil, err
		}
		node.Content = append(node.Content, child)
	}
	_, err = r.tokens.ReadToken()
	return node, err
}
