package controller_test

import (
	"encoding/binary"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestInvalidJSONCallFailsAlone(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1})
	const message = `{"calls": [
		{"call_id": 1, "request": {"operations": [{"put": {"security_group": {"id": "a", "tenant": "t", "description": "x"}}}]}},
		{"callId": "2", "request": {"dry_run": null}},
		{"request": {"operations": 7}, "call_id": 3},
		{"call_id": 4, "request": {"request_id": "a", "request_id": "b"}},
		{"call_id": 5, "priority": 1},
		{"call_id": 6, "request": {"operations": [{"put": {"security_group": {"id": "b", "tenant": "t"}}}]}}]}`
	envelope := string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))))
	status, body := f.readResponse(f.dial(f.Controllers[0]).httpClient.Post(
		f.Controllers[0].GetAPIURL()+api.IntentServiceApplyStreamProcedure, "application/connect+json", strings.NewReader(envelope+message)))
	require.Equal(t, http.StatusOK, status)
	results := map[uint64]*holdfastv1.ApplyResult{}
	for body[0] == 0 {
		end, response := 5+binary.BigEndian.Uint32([]byte(body[1:5])), new(holdfastv1.ApplyStreamResponse)
		require.NoError(t, protojson.Unmarshal([]byte(body[5:end]), response))
		for _, result := range response.Results {
			results[result.CallId] = result
		}
		body = body[end:]
	}
	require.Equal(t, "{}", body[5:], "the status of the stream")
	for callID, expected := range map[uint64]string{1: `unknown field "description"`, 2: "dry_run: is blank", 3: "unexpected token 7", 4: "duplicate field", 5: `unknown field "priority"`} {
		require.Contains(t, results[callID].GetError().GetMessage(), expected)
	}
	require.Positive(t, results[6].GetVersion())
}
