package apiserver

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// ParseSchemaVersion returns the schema version of a client. It takes Connect's binary encoding without the header for
// the command line of an earlier release, which drops unknown fields from what it prints. JSON and gRPC clients pass them on.
func ParseSchemaVersion(header http.Header) (uint32, error) {
	if text := header.Get(holdfastv1.SchemaVersionHeader); text != "" {
		version, err := strconv.ParseUint(text, 10, 32)
		if err != nil || uint32(version) < holdfastv1.BaseSchemaVersion {
			return 0, connect.NewError(connect.CodeInvalidArgument,
				fmt.Errorf("header %s is %.20q, expected a number of at least %d", holdfastv1.SchemaVersionHeader, text, holdfastv1.BaseSchemaVersion))
		}
		return uint32(version), nil
	}
	if contentType := header.Get("Content-Type"); strings.EqualFold(contentType, "application/proto") || strings.EqualFold(contentType, "application/connect+proto") {
		return holdfastv1.BaseSchemaVersion, nil
	}
	return holdfastv1.SchemaVersion, nil
}
