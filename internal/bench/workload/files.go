package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const (
	initialFile = "initial.jsonl"
	changesFile = "changes.jsonl"
	faultsFile  = "faults.jsonl"
)

type changeLine struct {
	AtMS        *float64          `json:"at_ms"`
	Operations  []json.RawMessage `json:"operations"`
	OrderingKey string            `json:"ordering_key,omitempty"`
	Bulk        bool              `json:"bulk,omitempty"`
}

type faultLine struct {
	AtMS       *float64 `json:"at_ms"`
	Action     Action   `json:"action"`
	Target     string   `json:"target"`
	DurationMS float64  `json:"duration_ms"`
}

// ReadDirectory reads initial.jsonl, changes.jsonl and, if it exists,
// faults.jsonl. An error names the file and the line.
func ReadDirectory(directory string) (*Workload, error) {
	initial, err := readLines(filepath.Join(directory, initialFile), parseOperation)
	if err != nil {
		return nil, err
	}
	changes, err := readLines(filepath.Join(directory, changesFile), parseChange)
	if err != nil {
		return nil, err
	}
	faults, err := readLines(filepath.Join(directory, faultsFile), parseFault)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sortChanges(changes)
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return &Workload{Initial: initial, Changes: changes, Faults: faults}, nil
}

func readLines[T any](path string, parse func([]byte) (T, error)) ([]T, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var values []T
	lineNumber := 0
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte("\ufeff"))) {
		lineNumber++
		line = bytes.TrimSpace(line)
		if len(line) == 0 {
			continue
		}
		value, err := parse(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		values = append(values, value)
	}
	return values, nil
}

func decodeStrictly(line []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("line continues after its JSON object")
	}
	return nil
}

func parseMilliseconds(field string, value *float64) (time.Duration, error) {
	const maxMilliseconds = 1e12
	if value == nil {
		return 0, fmt.Errorf("%s is required", field)
	}
	if *value < 0 || *value > maxMilliseconds {
		return 0, fmt.Errorf("%s %v is not between 0 and %g", field, *value, maxMilliseconds)
	}
	return time.Duration(math.Round(*value * float64(time.Millisecond))), nil
}

func formatMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func parseOperation(line []byte) (*holdfastv1.Operation, error) {
	operation := &holdfastv1.Operation{}
	if err := protojson.Unmarshal(line, operation); err != nil {
		return nil, err
	}
	if operation.GetPut().GetKind() == nil && operation.GetDelete() == nil {
		return nil, errors.New("operation has neither a put with a resource nor a delete")
	}
	return operation, nil
}

func parseChange(line []byte) (change Change, err error) {
	var parsed changeLine
	if err := decodeStrictly(line, &parsed); err != nil {
		return change, err
	}
	if len(parsed.Operations) == 0 {
		return change, errors.New("operations is empty")
	}
	change.OrderingKey, change.Bulk = parsed.OrderingKey, parsed.Bulk
	for index, text := range parsed.Operations {
		operation, err := parseOperation(text)
		if err != nil {
			return change, fmt.Errorf("operations[%d]: %w", index, err)
		}
		change.Operations = append(change.Operations, operation)
	}
	change.At, err = parseMilliseconds("at_ms", parsed.AtMS)
	return change, err
}

func parseFault(line []byte) (Fault, error) {
	var parsed faultLine
	if err := decodeStrictly(line, &parsed); err != nil {
		return Fault{}, err
	}
	at, atErr := parseMilliseconds("at_ms", parsed.AtMS)
	duration, durationErr := parseMilliseconds("duration_ms", &parsed.DurationMS)
	fault := Fault{at, duration, parsed.Action, parsed.Target}
	return fault, cmp.Or(atErr, durationErr, fault.Validate())
}

// WriteDirectory writes the three files that ReadDirectory reads. It creates directory if necessary.
func (w *Workload) WriteDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		writeLines(filepath.Join(directory, initialFile), w.Initial, formatOperation),
		writeLines(filepath.Join(directory, changesFile), w.Changes, formatChange),
		writeLines(filepath.Join(directory, faultsFile), w.Faults, formatFault),
	)
}

func writeLines[T, Line any](path string, values []T, format func(T) (Line, error)) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	defer func() { err = cmp.Or(err, writer.Flush(), file.Close()) }()
	encoder := json.NewEncoder(writer)
	for _, value := range values {
		line, err := format(value)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return nil
}

func formatOperation(operation *holdfastv1.Operation) (json.RawMessage, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(operation)
}

func formatChange(change Change) (changeLine, error) {
	line := changeLine{AtMS: new(formatMilliseconds(change.At)), OrderingKey: change.OrderingKey, Bulk: change.Bulk}
	for _, operation := range change.Operations {
		text, err := formatOperation(operation)
		if err != nil {
			return line, err
		}
		line.Operations = append(line.Operations, text)
	}
	return line, nil
}

func formatFault(fault Fault) (faultLine, error) {
	return faultLine{new(formatMilliseconds(fault.At)), fault.Action, fault.Target, formatMilliseconds(fault.Duration)}, fault.Validate()
}
