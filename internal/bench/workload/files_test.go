package workload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func TestDirectoryRoundTrip(t *testing.T) {
	expected, _ := generateProfile(t, "nalora-0.01x", Options{Rate: 300, Duration: 3 * time.Second, Fairness: true})
	expected.Faults = []Fault{{time.Second, 1500 * time.Microsecond, ActionKill, TargetLeader}, {2 * time.Second, 0, ActionRestartAgent, "hypervisors:0-9"}}
	directory := filepath.Join(t.TempDir(), "new")
	if err := expected.WriteDirectory(directory); err != nil {
		t.Fatal(err)
	}
	actual, err := ReadDirectory(directory)
	if err != nil {
		t.Fatal(err)
	}
	equalOperations := func(a, b []*holdfastv1.Operation) bool {
		return slices.EqualFunc(a, b, (*holdfastv1.Operation).EqualVT)
	}
	equalChanges := func(a, b Change) bool {
		return a.At == b.At && a.OrderingKey == b.OrderingKey && a.Bulk == b.Bulk && equalOperations(a.Operations, b.Operations)
	}
	if !equalOperations(actual.Initial, expected.Initial) || !slices.EqualFunc(actual.Changes, expected.Changes, equalChanges) ||
		!slices.Equal(actual.Faults, expected.Faults) {
		t.Error("the workload that was read differs from the one that was written")
	}
}

const (
	hypervisorPut = `{"put": {"hypervisor": {"id": "hv-7", "tunnel_ip": "192.0.2.1"}}}`
	portDelete    = `{"delete": {"kind": "port", "id": "p"}}`
)

// readFiles reads a directory with files, which replace an empty initial.jsonl and changes.jsonl.
func readFiles(t *testing.T, files map[string]string) (*Workload, error) {
	directory := t.TempDir()
	for _, contents := range []map[string]string{{initialFile: "", changesFile: ""}, files} {
		for name, content := range contents {
			if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	return ReadDirectory(directory)
}

func TestReadDirectoryAcceptsBOMAndCRLF(t *testing.T) {
	read, err := readFiles(t, map[string]string{
		initialFile: "\ufeff" + hypervisorPut + "\r\n\r\n",
		changesFile: "\ufeff" + `{"at_ms": 2.5, "operations": [` + portDelete + `], "ordering_key": "k"}` + "\r\n" +
			`{"at_ms": 0, "operations": [` + strings.Replace(hypervisorPut, "hv-7", "hv-8", 1) + `]}`,
	})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(read.ListHypervisors(), []string{"hv-7", "hv-8"}) || len(read.Changes) != 2 ||
		read.Changes[1].At != 2500*time.Microsecond || read.Changes[1].OrderingKey != "k" {
		t.Errorf("read %+v", read)
	}
}

func TestReadDirectoryNamesTheError(t *testing.T) {
	for _, test := range []struct{ file, line, expected string }{
		{initialFile, `{"put": {"network": {"cidr": "x"}}}`, `unknown field "cidr"`},
		{initialFile, `{"put": {}}`, "neither a put"},
		{changesFile, `{"operations": [` + portDelete + `]}`, "at_ms is required"},
		{changesFile, `{"at_ms": -1, "operations": [` + portDelete + `]}`, "at_ms -1"},
		{changesFile, `{"at_ms": 1}`, "operations is empty"},
		{changesFile, `{"at_ms": 1, "operations": [` + portDelete + `, {}]}`, "operations[1]"},
		{changesFile, `{"at_ms": 1, "orderingkey": "k"}`, `unknown field "orderingkey"`},
		{changesFile, `{"at_ms": 1} {}`, "line continues"},
		{faultsFile, `{"at_ms": 1, "action": "explode", "target": "leader"}`, `action "explode"`},
		{faultsFile, `{"at_ms": 1, "action": "kill", "target": "hypervisors:0-1"}`, `target "hypervisors:0-1"`},
		{faultsFile, `{"at_ms": 1, "action": "restart_agent", "target": "hypervisors:3-1"}`, "0 <= A <= B"},
		{faultsFile, `{"at_ms": 1, "action": "kill", "target": "leader", "duration_ms": -5}`, "duration_ms -5"},
	} {
		_, err := readFiles(t, map[string]string{test.file: "\n" + test.line})
		if err == nil || !strings.Contains(err.Error(), test.file+":2: ") || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s returned %v, expected %s:2 and %q", test.line, err, test.file, test.expected)
		}
	}
	if _, err := ReadDirectory(t.TempDir()); err == nil || !strings.Contains(err.Error(), initialFile) {
		t.Errorf("an empty directory returned %v, expected an error that names %s", err, initialFile)
	}
}
