package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller"
	"github.com/nalora-cloud/holdfast/internal/controller/goruntime"
	"github.com/nalora-cloud/holdfast/internal/controller/logbuffer"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/platform/fastexit"
	"github.com/nalora-cloud/holdfast/internal/session"
)

// auditFallbackName is a file in the data directory, with the lines that the audit log's sink did not take or sync in time.
// Its limit is low, because a full data disk stops the controller.
const (
	auditFallbackName  = "audit-fallback.log"
	auditFallbackBytes = 128 << 20
)

func newControllerCommand() *cobra.Command {
	var config controller.Config
	var files pki.Files
	var auditFile string
	var auditMebibytes uint32
	var logWriter *logbuffer.Writer
	command := &cobra.Command{
		Use:   "controller",
		Short: "Run one controller",
		Long: `Run one controller.

A founding member's data directory comes from "holdfast controller init" or
"holdfast restore". A controller with an empty directory never creates a
cluster: it joins through --peers, once it is a member.

On SIGTERM the controller hands over leadership and its agents, finishes the
calls in progress and exits.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Credentials, err = pki.LoadCredentials(files)
			if err != nil {
				return err
			}
			config.Name = cmp.Or(config.Name, config.Credentials.GetIdentity().Name)
			if err := config.Validate(); err != nil {
				return exitError{exitInvalid, err}
			}
			logger := getLogger(command.Context())
			config.Logger, config.AuditLogger, config.OnStarted = logger, logger, notifyReady
			config.GetDroppedLogCount = logWriter.GetDroppedCount
			fallbackFile := logbuffer.NewLazyFile(filepath.Join(config.DataDirectory, auditFallbackName), auditFallbackBytes)
			var file *logbuffer.File
			if auditFile != "" {
				if file, err = logbuffer.OpenFile(auditFile, int64(auditMebibytes)<<20); err != nil {
					return fmt.Errorf("open --audit-log: %w", err)
				}
			}
			auditLog := logbuffer.NewAuditLog(file, fallbackFile, logWriter)
			config.AuditLog = auditLog
			if file != nil {
				defer auditLog.FlushAndSync(true)
				config.AuditLogger = slog.New(slog.NewJSONHandler(auditLog, nil))
				config.GetDroppedLogCount = func() uint64 { return logWriter.GetDroppedCount() + auditLog.GetDroppedCount() }
				defer auditLog.Close()
			}
			if getEmbedding(command.Context()) == nil {
				tuneControllerProcess(command.Context())
			}
			return controller.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "member `name` (default: the name in the certificate)")
	flags.StringVar(&config.Zone, "zone", "", "`name` shared by the controllers that can fail together; agents keep their standby in another zone (default: the member's present zone)")
	addDirectoryFlags(flags, &config.DataDirectory, &config.RuntimeDirectory)
	flags.StringVar(&config.APIAddress, "api-address", ":7400", "listen `address` for clients")
	flags.StringVar(&config.PeerAddress, "peer-address", ":7401", "listen `address` for replication")
	flags.StringVar(&config.AgentAddress, "agent-address", ":7402", "listen `address` for agents")
	flags.StringVar(&config.MetricsAddress, "metrics-address", "127.0.0.1:7403", "listen `address` for metrics, health checks, profiles and the status page, without authentication; empty for none")
	flags.StringSliceVar(&config.Seeds, "peers", nil, "peer `addresses` of members, which a controller with an empty disk joins through")
	flags.StringToStringVar(&config.PeerRoutes, "peer-route", nil, "dial a member at another peer address, as `NAME=HOST:PORT`")
	flags.Uint32Var(&auditMebibytes, "audit-log-max-size", 4096, "`MiB` at which the audit log is renamed to FILE.old, replacing the previous one; 0 means no limit")
	flags.StringVar(&auditFile, "audit-log", "", "append audit records to this `file` as JSON, instead of to the log")
	config.DisputedEntries = addDisputedEntryFlag(flags)
	addTuningFlags(flags, &config)
	addCredentialFlags(flags, &files)
	logWriter = addDaemonFlags(command)
	requireFlags(command, "data-directory", "runtime-directory", "ca-file", "certificate-file", "key-file")
	command.AddCommand(newControllerInitCommand(), newRestoreCommand(), newForceQuorumCommand())
	return command
}

func tuneControllerProcess(ctx context.Context) {
	if err := fastexit.Enable(); err != nil {
		slog.Info("after a crash, connections will close only once memory is freed", "error", err)
	}
	goruntime.Configure()
	go goruntime.TuneGarbageCollector(ctx)
}

func addDirectoryFlags(flags *pflag.FlagSet, dataDirectory, runtimeDirectory *string) {
	flags.StringVar(dataDirectory, "data-directory", "", "`directory` of the log and the checkpoints")
	flags.StringVar(runtimeDirectory, "runtime-directory", "", "`directory` on a tmpfs that survives restarts but not reboots; it proves that the disk is not an old copy")
}

func addTuningFlags(flags *pflag.FlagSet, config *controller.Config) {
	flags.Int64Var(&config.MaxConcurrentWrites, "max-concurrent-writes", controller.DefaultMaxConcurrentWrites, "refuse Apply calls above this `number` in progress")
	flags.Int64Var(&config.CheckpointLogBytes, "checkpoint-log-bytes", 0, "least log growth between checkpoints, in `bytes` (default 32 MiB)")
	flags.DurationVar(&config.FailureTimeout, "failure-timeout", health.DefaultFailureTimeout,
		fmt.Sprintf("the least silence after which another controller is suspected, from %v to %v; the highest tolerates stalls of 150ms", health.MinFailureTimeout, health.MaxFailureTimeout))
	flags.BoolVar(&config.ResumeOnReceipts, "resume-on-receipts", false,
		"after a power cut, let most agents' receipts stand in for an absent voter; two disks that were restored from copies can then lose acknowledged changes")
	flags.DurationVar(&config.Tuning.HoldDown, "hold-down", session.DefaultHoldDown, "how long the controller must be current before its agents return")
	flags.IntVar(&config.Tuning.MessageRate, "message-rate", session.DefaultMessageRate, "`number` of deltas per second above which one tenant's changes are coalesced")
	flags.BoolVar(&config.DisableFastElection, "disable-fast-election", false, "for measurements: replace a lost leader only after Raft's election timeout")
	flags.BoolVar(&config.Tuning.DisableAcquireBatching, "disable-acquire-batching", false, "for measurements: commit each agent's epoch as its own log entry")
	flags.BoolVar(&config.Tuning.DisableDatagrams, "disable-datagrams", false, "send deltas only over TCP, and open no UDP port")
	flags.BoolVar(&config.Tuning.DisableCoalescing, "disable-coalescing", false, "for measurements: never coalesce a tenant's changes")
	flags.StringVar((*string)(&config.Tuning.BackupPolicy), "backup-policy", "adaptive", "for measurements: when a standby sends in place of a late master: off, adaptive or fixed")
	hideFlags(flags, "backup-policy", "disable-fast-election", "disable-acquire-batching", "disable-coalescing")
}

// hideFlags keeps flags that only serve measurements out of the help. docs/benchmark.md lists them.
func hideFlags(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flags.Lookup(name).Hidden = true
	}
}
