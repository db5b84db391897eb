package controller

import (
	"net/http"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// `get all` of a release before feature version 3 lists only the kinds that it knows, and prints only the fields that it knows.
// Its first request for a kind equals that of the next release, but it sets no version in the later ones. So its listing of
// the routers gets further, empty pages, each of which checks a part of the intent. See journal/erased-fields.md.

// exportCheckPosition follows every router, because an ID has at most 255 bytes. A token appends the position of the check to it.
var exportCheckPosition = intent.Position{Kind: intent.KindRouter, ID: strings.Repeat(string(utf8.MaxRune), 64)}.GetPageToken()

// mayBeEarlierExport reports whether request has the form that such a command sends for the routers.
func mayBeEarlierExport(request *holdfastv1.ListRequest, header http.Header) bool {
	return request.Kind == "router" && request.PageSize == intent.MaxPageSize && request.Version == 0 && !request.IncludeStatus && isEarlierClient(header)
}

func isEarlierClient(header http.Header) bool {
	schemaVersion, err := apiserver.ParseSchemaVersion(header)
	return err == nil && schemaVersion == holdfastv1.BaseSchemaVersion
}

// checkEarlierExport takes the position of the routers' last page, and returns that of the next page, or "".
// It fails if the client would omit a resource of any kind that matches filter, or a field of one.
func checkEarlierExport(snapshot *intent.Snapshot, filter intent.Filter, position string) (nextPosition string, err error) {
	if snapshot.GetFeatureVersion() < intent.FeatureVersion3 {
		return "", nil
	}
	position, isChecking := strings.CutPrefix(position, exportCheckPosition)
	if !isChecking {
		return exportCheckPosition, nil
	}
	filter.Kind = 0
	resources, nextPosition, err := snapshot.List(filter, position, intent.MaxPageSize)
	if err != nil {
		return "", apiserver.ConvertError(err)
	}
	for _, resource := range resources {
		if schemaVersion, name := resource.FindLatestField(); schemaVersion > holdfastv1.BaseSchemaVersion {
			kind, id := intent.IdentifyPut(resource)
			return "", newError(connect.CodeFailedPrecondition, "%s %q: field %q: would be missing from the export of a client that may not know it: upgrade the client, set version, or send %s",
				kind, id, name, holdfastv1.SchemaVersionHeader)
		}
	}
	if nextPosition == "" {
		return "", nil
	}
	return exportCheckPosition + nextPosition, nil
}
