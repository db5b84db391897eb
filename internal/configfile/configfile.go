// Package configfile decodes the YAML configuration files of daemons and clients.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"
)

// Decode stores the one document of content in settings. It rejects unknown
// fields and any further document that is not empty. path appears in errors.
func Decode(path string, content []byte, settings any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	err := decoder.Decode(settings)
	for err == nil {
		var document yaml.Node
		if err = decoder.Decode(&document); err == nil && document.Content[0].Tag != "!!null" {
			return fmt.Errorf("%s:%d: found a second YAML document, expected one: remove the \"---\" line", path, document.Line)
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
