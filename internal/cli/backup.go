package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/platform/durable"
)

type backupResult struct {
	File      string `json:"file"`
	Version   uint64 `json:"version,string"`
	ByteCount int    `json:"byte_count"`
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a consistent copy of the intent",
		Long: `Save a consistent, checksummed copy of the intent for ` + "`holdfast restore`" + `. FILE is
replaced only by a backup that has been read as a restore reads it. "-" writes to standard output.`,
		Args: cobra.ExactArgs(1),
	}
	return defineOperatorCommand(command, operatorOptions{timeout: 5 * time.Minute}, func(o *operator, arguments []string) error {
		path := arguments[0]
		if path == "-" {
			if isTerminal(o.command.OutOrStdout()) {
				return newExitError(exitInvalid, "standard output is a terminal, and a backup is binary")
			}
			_, err := o.streamBackup(o.output)
			return err
		}
		path, err := resolveBackupPath(path)
		if err != nil {
			return err
		}
		file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
		if err != nil {
			return err
		}
		defer func() { _ = file.Cleanup() }()
		result, err := o.streamBackup(file)
		if err != nil {
			return err
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
		if err := durable.SyncDirectory(vfs.Default, filepath.Dir(path)); err != nil {
			return err
		}
		result.File = arguments[0]
		return o.printSummary(result, "saved version %d to %s (%d bytes)", result.Version, result.File, result.ByteCount)
	})
}

// resolveBackupPath follows symbolic links, because a rename would replace a link and not its target.
func resolveBackupPath(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // The target may be on a volume that is not mounted.
		return "", newExitError(exitInvalid, "%s is a symbolic link whose target does not exist: create the target, or name it instead", path)
	case err != nil:
		return "", err
	case !info.Mode().IsRegular():
		return "", newExitError(exitInvalid, "%s is not a regular file", path)
	}
	return filepath.EvalSymlinks(path)
}

// checkRestorable reads file as a restore does. Of the backup of a later release, it can check only the checksums.
func checkRestorable(file []byte) error {
	if _, _, err := backup.Read(file); err != nil && !errors.Is(err, intent.ErrUnsupported) {
		return fmt.Errorf("the controller has sent a backup that cannot be restored: %w", err)
	}
	return nil
}

func (o *operator) streamBackup(destination io.Writer) (result backupResult, err error) {
	ctx, cancel := o.newCallContext()
	defer cancel()
	stream, err := o.client.Cluster().Backup(ctx, connect.NewRequest(&holdfastv1.BackupRequest{}))
	if err != nil {
		return result, err
	}
	defer stream.Close()
	var content []byte
	for stream.Receive() {
		content = append(content, stream.Msg().GetData()...)
		result.Version = max(result.Version, stream.Msg().GetVersion())
	}
	if err := stream.Err(); err != nil {
		return result, err
	}
	if err := checkRestorable(content); err != nil {
		return result, err
	}
	result.ByteCount, err = destination.Write(content)
	return result, err
}
