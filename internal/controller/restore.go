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
	// Decoding it now rejects the backup of a later release before the directory is written.
	header, state, err := backup.Read(file)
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
	if state.Snapshot().GetFeatureVersion() < intent.FeatureVersion4 {
		// Release 4 skips no version for such a backup, so a member that it has restored must not join this log.
		digest = sha256.Sum256(digest[:])
	}
	options.ClusterID = fmt.Sprintf("%s-%x", options.ClusterID, digest[:4])
	// Every founding member must compute the same index.
	seed := sha256.Sum256([]byte(options.ClusterID))
	options.CheckpointIndex = state.SkipVersions(state.GetVersion(), state.GetVersion(), binary.BigEndian.Uint64(seed[:]))
	var encoded bytes.Buffer
	if _, err := state.Snapshot().WriteTo(&encoded); err != nil {
		return "", header, err
	}
	options.Checkpoint = &encoded
	return options.ClusterID, header, consensus.Create(dataDirectory, options)
}
