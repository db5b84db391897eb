package pagetree_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent/pagetree"
)

func TestDigestDependsOnlyOnTheItems(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var tree pagetree.Tree
	for step := range 40_000 {
		key, before := fmt.Append(nil, step/2%3000+random.IntN(10)), tree.GetDigest()
		isChanged := false
		if putPercent := []int{90, 0, 50, 5}[step/10_000]; random.IntN(100) < putPercent {
			value := strings.Repeat([]string{"a", "b"}[random.IntN(2)], 20*random.IntN(3))
			previous, found := tree.Put(key, []byte(value))
			isChanged = !found || string(previous) != value
		} else {
			_, isChanged = tree.Delete(key)
		}
		require.Equal(t, isChanged, tree.GetDigest() != before, "step %d", step)
		if step%500 == 0 {
			tree.Freeze()
			var run pagetree.Run
			for key, value := range tree.Ascend(nil) {
				run.Append(key, value)
			}
			loaded := pagetree.Join([]*pagetree.Run{&run})
			require.Equal(t, loaded.GetDigest(), tree.GetDigest(), "step %d", step)
		}
	}
}
