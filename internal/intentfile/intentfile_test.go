package intentfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const networkJSON = `{"network": {"id": "007", "tenant": "no", "cidrs": ["10.0.0.0/24"]}}`
const networkYAML = "network:\n  id: 007\n  tenant: no\n  cidrs:\n    - 10.0.0.0/24\n"

var equivalentFiles = map[string]string{
	"YAML":            networkYAML,
	"CRLF and BOM":    "\ufeff" + strings.ReplaceAll("# comment\n---\n"+networkYAML+"---\n", "\n", "\r\n"),
	"flow style":      "{network: {id: 007, tenant: no, cidrs: [10.0.0.0/24]}}",
	"JSON":            networkJSON,
	"JSON with tabs":  "\ufeff[\n\t" + strings.ReplaceAll(networkJSON, "/", `\/`) + "\n]\n",
	"JSON documents":  networkJSON + "\n---\n",
	"operation":       `{"put": ` + networkJSON + "}",
	"request":         `{"operations": [{"put": ` + networkJSON + "}]}",
	"list of request": "- operations:\n  - put: " + networkJSON,
	"merge key":       "network: {<<: [{tenant: no, id: a}, {tenant: b}], id: 007, cidrs: [10.0.0.0/24]}",
}

func TestEquivalentFilesDecodeAlike(t *testing.T) {
	expected := &holdfastv1.Network{Id: "007", Tenant: "no", Cidrs: []string{"10.0.0.0/24"}}
	checkFile := func(name, text string) {
		content, err := Decode("intent", []byte(text))
		require.NoError(t, err, name)
		require.Len(t, content.Items, 1, name)
		assert.Equal(t, expected.String(), content.Items[0].Operation.GetPut().GetNetwork().String(), name)
	}
	for name, text := range equivalentFiles {
		checkFile(name, text)
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(networkJSON)
	require.NoError(t, err)
	checkFile("UTF-16", utf16)
}

func TestNumberLikeScalarsKeepTheirSpelling(t *testing.T) {
	content, err := Decode("f", []byte("port: {id: 1e3, network: 0x1F, mac: 52:54:00:12:34:56, hypervisor: null, securityGroups: [1.10, 1_000]}"))
	require.NoError(t, err)
	expected := &holdfastv1.Port{Id: "1e3", Network: "0x1F", Mac: "52:54:00:12:34:56", SecurityGroups: []string{"1.10", "1_000"}}
	assert.Equal(t, expected.String(), content.Items[0].Operation.GetPut().GetPort().String())
}

func TestRequestFieldsAreKept(t *testing.T) {
	content, err := Decode("f", []byte(`{"request_id": "r", "dry_run": true, "issued_at": "2027-01-01T00:00:00Z",
		"operations": [{"delete": {"kind": "port", "id": "p"}, "expected_version": 0.0}]}`))
	require.NoError(t, err)
	assert.Equal(t, "r", content.Requests[0].GetRequestId())
	assert.True(t, content.Requests[0].GetDryRun())
	assert.Equal(t, 2027, content.Requests[0].GetIssuedAt().AsTime().Year())
	assert.Equal(t, Location{"f", 2}, content.Items[0].Location)
	assert.Equal(t, Name{"port", "p"}, GetTargetName(content.Items[0].Operation))
	assert.NotNil(t, content.Items[0].Operation.ExpectedVersion)
}

var invalidFiles = map[string]string{
	"port:\n  macc: x\n  id: p":                                 `f.json:2: port "p": unknown field "macc": expected one of id, network,`,
	"router:\n  id: r\n  routes:\n  - {}\n  - next_hop: [a]":    `f.json:5: router "r": field routes[1].next_hop: expected a string, found a list`,
	"operations:\n- put: {security_rule: {id: r, port_min: x}}": `f.json:2: security_rule "r": field port_min: expected a decimal integer`,
	"network: {id: n, cidrs: 10.0.0.0/8}":                       `field cidrs: expected a list, found "10.0.0.0/8"`,
	"network: {id: a}\nnetwork: {id: b}":                        `f.json:2: field "network" appears twice`,
	"network: {id: a}\nport: {id: b}":                           `"network" and "port" are in one mapping`,
	"{\n\"port\": {\"id\": \"a\", \"id\": \"b\"}}":              `f.json:2: port "a": field "id" appears twice`,
	"{\"port\":\n{\"id\": \"a\",}}":                             "f.json:2: invalid JSON",
	"[" + networkJSON:                                           "invalid JSON: unexpected EOF",
	"port:\n\tid: p":                                            `(at or after "\tid: p")`,
	"network:":                                                  "f.json:1: no resource",
	"operations: [{}]":                                          "no resource",
	"load_balancer: {id: a}":                                    `f.json:1: field "load_balancer": Holdfast does not support load balancers`,
	"network: {id: a, metadataService: true}":                   `network "a": unknown field "metadataService"`,
	"netwrk: {}":                                                `unknown field "netwrk"`,
	"text":                                                      `expected a resource, an operation or a request, found "text"`,
	"port: &a {<<: *a}":                                         "aliases expand to more than 16 levels",
	"port: {id: [}":                                             "f.json: yaml:",
}

func TestErrorsNameFileResourceAndField(t *testing.T) {
	for text, expected := range invalidFiles {
		_, err := Decode("f.json", []byte(text))
		assert.ErrorContains(t, err, expected, text)
	}
}

func generateFile(itemFormat string, itemCount int) string {
	var text strings.Builder
	for index := range itemCount {
		fmt.Fprintf(&text, itemFormat, index)
	}
	return text.String()
}

var largeFileFormats = map[string]string{
	"documents":  "---\nport: {id: p%d, network: net-1, mac: 52:54:00:12:34:56, ips: [10.0.0.1], hypervisor: hv-1}\n",
	"list":       "\n- port: {id: p%d, network: net-1, mac: 52:54:00:12:34:56, ips: [10.0.0.1], hypervisor: hv-1}\n",
	"JSON Lines": "\n" + `{"port": {"id": "p%d", "network": "net-1", "mac": "52:54:00:12:34:56", "ips": ["10.0.0.1"], "hypervisor": "hv-1"}}` + "\n",
}

func TestParallelParsingKeepsOrderAndLineNumbers(t *testing.T) {
	const itemCount = 10_000
	for name, format := range largeFileFormats {
		text := generateFile(format, itemCount)
		require.Greater(t, len(text), 3*chunkSize)
		content, err := Decode("f", []byte(text))
		require.NoError(t, err, name)
		require.Len(t, content.Items, itemCount, name)
		for index, item := range content.Items {
			require.Equal(t, fmt.Sprint("p", index), GetTargetName(item.Operation).ID, name)
			require.Equal(t, 2*index+2, item.Location.Line, name)
		}
	}
}

func TestLargeJSONArrayKeepsLineNumbersAndSyntaxErrors(t *testing.T) {
	const itemCount = 10_000
	text := "[" + generateFile(largeFileFormats["JSON Lines"]+",", itemCount)
	_, err := Decode("f.json", []byte(text+"]"))
	require.ErrorContains(t, err, fmt.Sprintf("f.json:%d: invalid JSON", 2*itemCount+1))

	data := []byte(text + networkJSON + "]")
	require.Greater(t, len(splitJSON(data)), 3)
	content, err := Decode("f.json", data)
	require.NoError(t, err)
	require.Len(t, content.Items, itemCount+1)
	for index, item := range content.Items[:itemCount] {
		require.Equal(t, 2*index+2, item.Location.Line)
	}
}

func TestAliasInAnotherChunkIsResolved(t *testing.T) {
	text := "- network: {id: n, tenant: &tenant acme}" + generateFile(largeFileFormats["list"], 10_000) + "- router: {id: r, tenant: *tenant}"
	content, err := Decode("f", []byte(text))
	require.NoError(t, err)
	assert.Equal(t, "acme", content.Items[len(content.Items)-1].Operation.GetPut().GetRouter().GetTenant())
}

func TestReadExpandsDirectoriesAndStdin(t *testing.T) {
	directory := t.TempDir()
	for name, text := range map[string]string{"a.YAML": networkYAML, "nested/b.json": networkJSON, "README.md": "x", ".git/c.json": "x", ".d.yaml": "x"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	content, err := Read([]string{directory, "-"}, strings.NewReader(networkYAML))
	require.NoError(t, err)
	require.Len(t, content.Items, 3)
	assert.Equal(t, "stdin:1", content.Items[2].Location.String())

	_, err = Read([]string{"-"}, strings.NewReader("# empty\n"))
	assert.ErrorContains(t, err, "no resources")
}

// FuzzDecode checks that no input panics, and that every accepted resource
// survives a round trip through AppendYAML.
func FuzzDecode(f *testing.F) {
	for _, text := range equivalentFiles {
		f.Add([]byte(text))
	}
	for text := range invalidFiles {
		f.Add([]byte(text))
	}
	f.Add([]byte(`{"version": 3, "router": {"id": "\u001b\u0085: #", "tenant": "Null", "routes": [{}, {"next_hop": "1.2.3.4"}]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		content, _ := Decode("f", data) // An error leaves content empty.
		for _, item := range content.Items {
			if resource := item.Operation.GetPut(); resource != nil {
				encoded := AppendYAML(nil, resource)
				decoded, err := Decode("f", encoded)
				require.NoError(t, err, "%s", encoded)
				require.True(t, resource.EqualVT(decoded.Items[0].Operation.GetPut()), "%s", encoded)
			}
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	for name, format := range largeFileFormats {
		data := []byte(generateFile(format, 100_000))
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, err := Decode("f", data)
				require.NoError(b, err)
			}
		})
	}
}

func TestLabelsKeepTheirSpellingThroughAnExport(t *testing.T) {
	content, err := Decode("f", []byte(`network: {id: n, labels: {<<: {a: merged, b: merged}, a: 007, "x: y": no, e: ""}}`))
	require.NoError(t, err)
	content, err = Decode("f", AppendYAML(nil, content.Items[0].Operation.GetPut()))
	require.NoError(t, err)
	assert.Equal(t, map[string]string{"a": "007", "b": "merged", "x: y": "no", "e": ""}, content.Items[0].Operation.GetPut().GetLabels())
	for labels, message := range map[string]string{"{a: }": `labels["a"]: expected a string, found null`, "{a: x, a: y}": `key "a" appears twice`, "[a]": "expected a mapping"} {
		_, err := Decode("f", []byte("network: {id: n, labels: "+labels+"}"))
		assert.ErrorContains(t, err, message)
	}
}
