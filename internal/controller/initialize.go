package controller

import (
	"bytes"
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// Initialize creates a founding member of a new cluster at featureVersion.
//
// The founding checkpoint carries the feature version, so a member that joins
// with an empty disk receives it before any log entry. At FeatureVersion1 that
// checkpoint has no payload, as in the first release.
func Initialize(dataDirectory string, options consensus.CreateOptions, featureVersion uint32) error {
	if featureVersion < intent.FeatureVersion1 || featureVersion > intent.SupportedFeatureVersion {
		return fmt.Errorf("feature version is %d, expected %d to %d", featureVersion, intent.FeatureVersion1, intent.SupportedFeatureVersion)
	}
	if featureVersion > intent.FeatureVersion1 {
		var encoded bytes.Buffer
		if _, err := intent.NewStateAt(featureVersion).Snapshot().WriteTo(&encoded); err != nil {
			return err
		}
		options.Checkpoint = &encoded
	}
	return consensus.Create(dataDirectory, options)
}
