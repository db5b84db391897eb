package intent_test

import (
	"testing"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/stretchr/testify/require"
)

func TestExampleFileIsValid(t *testing.T) {
	content, err := intentfile.Read([]string{"../../examples/intent.yaml"}, nil)
	require.NoError(t, err)
	request := intenttest.NewRequest()
	for _, item := range content.Items {
		request.Operations = append(request.Operations, item.Operation)
	}
	outcome := intenttest.Apply(intent.NewState(), request)
	require.Nil(t, outcome.Result.Error)
	require.Len(t, outcome.Changes, len(content.Items))
}
