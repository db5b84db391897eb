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
		// Raft takes checkpoints with equal index and term for equal, so founders at different
		// feature versions would diverge. With different indexes, the conflict is detected.
		options.Checkpoint, options.CheckpointIndex = &encoded, uint64(featureVersion)
	}
	return consensus.Create(dataDirectory, options)
}
