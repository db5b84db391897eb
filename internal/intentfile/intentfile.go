// Package intentfile reads and writes intent as YAML, JSON and JSON Lines.
//
// A document is a resource ("network: {...}"), an operation ("put: ..." or
// "delete: ..."), an API request ("operations: [...]"), or a list of those.
// The package checks structure and types; package intent validates values.
package intentfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Location is a position in an intent file.
type Location struct {
	File string
	Line int
}

// String returns "file:line".
func (l Location) String() string { return fmt.Sprintf("%s:%d", l.File, l.Line) }

// Item is an operation and where it was read. A bare resource becomes a put.
type Item struct {
	Operation *holdfastv1.Operation
	Location  Location
	// HasFileVersion says that Operation.ExpectedVersion is from RequireFileVersions.
	HasFileVersion bool
}

// Content is what one or more files hold.
type Content struct {
	Items []Item
	// Requests holds the request_id, issued_at and dry_run of each API request
	// that sets any of them. Their operations are in Items.
	Requests []*holdfastv1.ApplyRequest
}

func (c *Content) append(other Content) {
	c.Items = append(c.Items, other.Items...)
	c.Requests = append(c.Requests, other.Requests...)
}

// RequireFileVersions makes the version of each resource a precondition of its
// operation, unless that has an expected_version.
func (c *Content) RequireFileVersions() {
	for index := range c.Items {
		item := &c.Items[index]
		if version := item.Operation.GetPut().GetVersion(); version != 0 && item.Operation.ExpectedVersion == nil {
			item.Operation.ExpectedVersion, item.HasFileVersion = &version, true
		}
	}
}

var resourceKinds = new(holdfastv1.Resource).ProtoReflect().Descriptor().Oneofs().ByName("kind")

// Kinds lists the resource kinds, each after the kinds that it can refer to.
var Kinds = []string{"hypervisor", "network", "security_group", "security_rule", "router", "port", "floating_ip"}

// getBody returns the kind of resource and its message, or "" and nil if it has none.
func getBody(resource *holdfastv1.Resource) (string, protoreflect.Message) {
	message := resource.ProtoReflect()
	field := message.WhichOneof(resourceKinds)
	if field == nil {
		return "", nil
	}
	return string(field.Name()), message.Get(field).Message()
}

// Name identifies a resource.
type Name struct{ Kind, ID string }

// String returns the kind and the quoted ID.
func (n Name) String() string { return fmt.Sprintf("%s %q", n.Kind, n.ID) }

// GetResourceName returns the name of resource.
func GetResourceName(resource *holdfastv1.Resource) Name {
	kind, body := getBody(resource)
	if body == nil {
		return Name{}
	}
	return Name{kind, resource.GetID()}
}

// GetTargetName returns the name of the resource that operation writes,
// with the kind in lower case.
func GetTargetName(operation *holdfastv1.Operation) Name {
	if reference := operation.GetDelete(); reference != nil {
		return Name{strings.ToLower(reference.GetKind()), reference.GetId()}
	}
	return GetResourceName(operation.GetPut())
}

// Read decodes each of paths. "-" is stdin. A directory stands for the files
// below it that have an intent file extension and are not hidden, symbolic
// links included.
func Read(paths []string, stdin io.Reader) (Content, error) {
	var all Content
	for _, path := range paths {
		files, err := listFiles(path)
		if err != nil {
			return Content{}, err
		}
		for _, file := range files {
			var data []byte
			if file == "-" {
				file = "stdin"
				data, err = io.ReadAll(stdin)
			} else {
				data, err = os.ReadFile(file)
			}
			if err != nil {
				return Content{}, err
			}
			content, err := Decode(file, data)
			if err != nil {
				return Content{}, err
			}
			all.append(content)
		}
	}
	if len(all.Items) == 0 {
		return Content{}, errors.New("no resources or operations in " + strings.Join(paths, ", "))
	}
	return all, nil
}
