package cli

import (
	"io"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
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
replaced only by a complete backup. "-" writes to standard output.`,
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
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return newExitError(exitInvalid, "%s is not a regular file", path)
		} else if err == nil {
			if path, err = filepath.EvalSymlinks(path); err != nil { // The rename would replace a link, and not its target.
				return err
			}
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

func (o *operator) streamBackup(destination io.Writer) (result backupResult, err error) {
	ctx, cancel := o.newCallContext()
	defer cancel()
	stream, err := o.client.Cluster().Backup(ctx, connect.NewRequest(&holdfastv1.BackupRequest{}))
	if err != nil {
		return result, err
	}
	defer stream.Close()
	for stream.Receive() {
		if _, err := destination.Write(stream.Msg().GetData()); err != nil {
			return result, err
		}
		result.Version = max(result.Version, stream.Msg().GetVersion())
		result.ByteCount += len(stream.Msg().GetData())
	}
	return result, stream.Err()
}
