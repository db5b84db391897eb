package controller

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

// Restore creates a founding member of a new incarnation from the content of a
// backup file. The incarnation's ID is options.ClusterID followed by a digest
// of the backup. It therefore differs from the ID that the agents have pinned,
// and members that were restored from different backups do not form a cluster.
func Restore(dataDirectory string, options consensus.CreateOptions, file []byte) (clusterID string, header backup.Header, err error) {
	header, checkpoint, err := backup.Open(file)
	if err != nil {
		return "", header, err
	}
	// Decoding it now rejects the backup of a later release before the directory is written.
	state, err := intent.ReadCheckpoint(checkpoint)
	if err != nil {
		return "", header, err
	}
	for _, member := range options.Members {
		if identity := (pki.Identity{Role: pki.RoleController, Name: member.Name}); state.Snapshot().GetSettings().IsRevoked(identity.String()) {
			return "", header, fmt.Errorf("identity %s is revoked in the backup: choose another name for that member", identity)
		}
	}
	state.BeginIncarnation()
	state.AssumeEarlierAgents()
	digest := sha256.Sum256(file)
	options.ClusterID = fmt.Sprintf("%s-%x", options.ClusterID, digest[:4])
	options.CheckpointIndex = state.GetVersion()
	// Below FeatureVersion4 another founding member may be restored by an earlier release, which skips no version.
	if state.Snapshot().GetFeatureVersion() >= intent.FeatureVersion4 {
		options.CheckpointIndex += computeVersionGap(options.ClusterID)
		state.RecordSkippedVersions(options.CheckpointIndex)
	}
	var encoded bytes.Buffer
	if _, err := state.Snapshot().WriteTo(&encoded); err != nil {
		return "", header, err
	}
	options.Checkpoint = &encoded
	return options.ClusterID, header, consensus.Create(dataDirectory, options)
}

// computeVersionGap returns how far above its backup the incarnation clusterID starts. Every founding member must compute the same value.
//
// Clients still hold versions of the discarded log, and of other restores of that backup, and must not find them again. minGap is
// 17 years of 2,000 changes/s. gapRange lets 480 successive restores stay below 2^53, up to which a metric or a JSON number is exact.
func computeVersionGap(clusterID string) uint64 {
	const minGap, gapRange = 1 << 40, 1 << 44
	digest := sha256.Sum256([]byte(clusterID))
	return minGap + binary.BigEndian.Uint64(digest[:])%gapRange
}
