package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

func TestListingAboveTheMemoryLimitIsPrintedWholeInTheOrderOfTheKinds(t *testing.T) {
	const pageCount, portsPerPage = 4, 1100
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	listing, labels := &spooledListing{format: formatJSON, ranges: map[string][2]int64{}}, map[string]string{"key": strings.Repeat("x", 4<<10)}
	defer listing.spool.reset()
	for pageIndex := range pageCount {
		page := &holdfastv1.ListResponse{}
		for index := range portsPerPage {
			page.Resources = append(page.Resources, intenttest.Put(&holdfastv1.Port{Id: fmt.Sprint(pageIndex*portsPerPage + index), Labels: labels}).GetPut())
		}
		if pageIndex == pageCount-1 {
			page.Resources = append(page.Resources, intenttest.Put(&holdfastv1.Router{Id: "router"}).GetPut())
		}
		require.NoError(t, listing.addPage(page))
	}
	require.NotNil(t, listing.spool.file)
	files, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, files)

	var printed bytes.Buffer
	output := bufio.NewWriter(&printed)
	require.NoError(t, listing.print(output, intentfile.Kinds))
	require.NoError(t, output.Flush())
	var resources []struct{ Port, Router struct{ ID string } }
	require.NoError(t, json.Unmarshal(printed.Bytes(), &resources))
	require.Len(t, resources, 1+pageCount*portsPerPage)
	require.Equal(t, "router", resources[0].Router.ID)
	for index, resource := range resources[1:] {
		require.Equal(t, fmt.Sprint(index), resource.Port.ID)
	}
}

func TestSpoolNamesTheCauseIfItCannotCreateItsFile(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	_, err := new(spool).Write(make([]byte, maxSpoolMemoryBytes+1))
	require.ErrorContains(t, err, "TMPDIR")
}
