package phasetrace

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Path is where ServeHTTP belongs.
const Path = "/debug/phases"

const (
	countHeader       = "Holdfast-Event-Count"
	clockHeader       = "Holdfast-Unix-Microseconds"
	collectionsHeader = "Holdfast-Collection-Ends"
)

// ErrNotRecording means that a process has not called Start, or that its release has no trace.
var ErrNotRecording = errors.New("the process records no phases")

// Trace is what one process has recorded.
type Trace struct {
	// Events is nearly in order of time.
	Events []Event
	// IsTruncated means that later events were recorded or dropped.
	IsTruncated bool
	// UnixMicroseconds is the process's clock when it answered.
	UnixMicroseconds int64
	// CollectionEnds has the times, on that clock, at which its last 256 garbage collections finished marking.
	CollectionEnds []int64
}

// ServeHTTP sends this process's first events, as many as the query parameter limit says, in its own byte order.
func ServeHTTP(response http.ResponseWriter, request *http.Request) {
	source := active.Load()
	if source == nil {
		http.Error(response, ErrNotRecording.Error(), http.StatusNotFound)
		return
	}
	limit, err := strconv.ParseUint(request.FormValue("limit"), 10, 64)
	if err != nil {
		http.Error(response, "invalid limit: "+err.Error(), http.StatusBadRequest)
		return
	}
	count := source.count.Load()
	events := source.events[:min(count, limit, uint64(len(source.events)))]
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set(countHeader, strconv.FormatUint(count, 10))
	response.Header().Set(collectionsHeader, formatCollectionEnds())
	response.Header().Set(clockHeader, strconv.FormatInt(readClock(), 10))
	for offset, end := 0, headerSize+len(events)*EventSize; offset < end; offset += stepSize {
		_, _ = response.Write(source.data[max(offset, headerSize):min(offset+stepSize, end)]) // The client reports a truncated response.
		source.advise(offset, unix.MADV_DONTNEED)
	}
}

// formatCollectionEnds returns a JSON array.
func formatCollectionEnds() string {
	var statistics debug.GCStats
	debug.ReadGCStats(&statistics)
	ends := make([]int64, len(statistics.PauseEnd))
	for index, end := range statistics.PauseEnd {
		ends[index] = end.UnixMicro()
	}
	text, _ := json.Marshal(ends) // Integers always have an encoding.
	return string(text)
}

// Fetch returns up to maxEventCount events of the process that serves baseURL.
func Fetch(ctx context.Context, client *http.Client, baseURL string, maxEventCount int) (trace Trace, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+Path+"?limit="+strconv.Itoa(maxEventCount), nil)
	if err != nil {
		return trace, err
	}
	response, err := client.Do(request)
	if err != nil {
		return trace, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return trace, ErrNotRecording
	} else if response.StatusCode != http.StatusOK {
		return trace, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	count, countErr := strconv.Atoi(response.Header.Get(countHeader))
	clock, clockErr := strconv.ParseInt(response.Header.Get(clockHeader), 10, 64)
	var collectionEnds []int64
	collectionsErr := json.Unmarshal([]byte(cmp.Or(response.Header.Get(collectionsHeader), "[]")), &collectionEnds)
	data, readErr := io.ReadAll(response.Body)
	if err := errors.Join(countErr, clockErr, collectionsErr, readErr); err != nil {
		return trace, fmt.Errorf("GET %s: %w", request.URL, err)
	}
	order := binary.NativeEndian
	trace = Trace{Events: make([]Event, 0, len(data)/EventSize), IsTruncated: count > len(data)/EventSize, UnixMicroseconds: clock, CollectionEnds: collectionEnds}
	for record := range slices.Chunk(data[:len(data)/EventSize*EventSize], EventSize) {
		// A slot stays empty if its process was killed between taking and filling it.
		if stamp := order.Uint64(record); stamp != 0 {
			trace.Events = append(trace.Events, Event{stamp, order.Uint32(record[8:]), order.Uint32(record[12:])})
		}
	}
	return trace, nil
}
