package intentfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestEveryGeneratedResourceSurvivesAnExport(t *testing.T) {
	generator := intenttest.NewGenerator(1)
	for range 1000 {
		for _, operation := range generator.GenerateValidRequest().Operations {
			if resource := operation.GetPut(); resource != nil {
				text := AppendYAML(nil, resource)
				content, err := Decode("export", text)
				require.NoError(t, err, "%s", text)
				require.True(t, resource.EqualVT(content.Items[0].Operation.GetPut()), "%s", text)
			}
		}
	}
}
