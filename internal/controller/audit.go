package controller

import (
	"context"
	"crypto/rand"
	"log/slog"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/audittrail"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// maxAuditedOperations bounds the size of an audit record.
	maxAuditedOperations = 16
	// auditSyncInterval is how often the audit log is synced from feature version 5 on.
	auditSyncInterval = 100 * time.Millisecond
	// auditRetryTimeout is how long the answer to a call waits for a majority that can store its record.
	auditRetryTimeout = 5 * time.Second
	// auditPositionName is the file of audittrail.Follower in the data directory.
	auditPositionName = "audit-position"
)

// AuditLog is the sink of Config.AuditLogger. Package logbuffer implements and describes it.
type AuditLog interface {
	FlushWithoutSync()
	FlushAndSync(awaitsSlowSyncs bool) (isSynced bool)
	NeedsSync() bool
	GetLostCount() uint64
}

// auditState is a part of controller. From feature version 5 the record of a transaction that succeeds
// comes from its log entry, so its answer waits for no sync of the audit log.
type auditState struct {
	follower *audittrail.Follower
	// unloggedCount counts the records of successes that no log entry has. A flush has covered the first flushedCount.
	unloggedCount, flushedCount atomic.Uint64
}

// initializeAudit precedes the start of the node.
func (c *controller) initializeAudit() {
	handler := c.config.AuditLogger.Handler()
	c.audit.follower = audittrail.NewFollower(&c.machine.AuditTrail, c.config.Name, handler, filepath.Join(c.config.DataDirectory, auditPositionName))
	c.machine.AuditTrail.OnEviction = func(controller string, record *audittrail.Record) {
		if controller != c.config.Name {
			audittrail.WriteRecord(handler, record, slog.String("controller", controller))
		}
	}
}

func (c *controller) hasAuditTrail() bool {
	return c.machine.GetSettings().FeatureVersion >= intent.FeatureVersion5
}

func (c *controller) newAudit(ctx context.Context) *intent.Audit {
	return &intent.Audit{Controller: c.config.Name, SyncedIndex: c.audit.follower.GetSyncedIndex(), Address: apiserver.GetCaller(ctx).Address}
}

// auditCall logs the outcome of a state-changing call with its caller. The record of a success
// is synced when auditCall returns, in the audit log or else, if that is possible, in the Raft log.
func (c *controller) auditCall(ctx context.Context, method string, err error, details ...slog.Attr) {
	if fence := consensus.GetPrecondition(ctx); err != nil && fence != nil && fence.IsAdvanced() {
		details = append(details, slog.Bool("has_effect", true))
	} else if apiserver.GetOutcome(err) == apiserver.ReasonConflict {
		return // The attempt has changed nothing, and is repeated.
	}
	if c.hasAuditTrail() {
		c.config.AuditLog.FlushWithoutSync()
	}
	c.writeAuditRecord(ctx, method, err, details...)
	if c.syncAuditLog() || err != nil || !c.hasAuditTrail() {
		return
	}
	command := intent.NewSettingsCommand(&intent.SettingsChange{RequestId: rand.Text()})
	command.Audit = c.newAudit(ctx)
	command.Audit.Caller, command.Audit.Method, command.Audit.Details = apiserver.GetCaller(ctx).Text, method, audittrail.EncodeDetails(details)
	// The new context has no precondition, because the command changes nothing.
	commitContext, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	for deadline := time.Now().Add(auditRetryTimeout); ; time.Sleep(auditSyncInterval) {
		_, err := c.writes.CommitCommand(commitContext, command, command.GetSettingsChange().RequestId)
		if err == nil {
			return
		}
		// The call may have removed this controller, which then reaches no majority again.
		_, isMember := peers.FindMember(c.node.GetStatus().Members, c.config.Name)
		if connect.CodeOf(err) != connect.CodeUnavailable || !isMember || c.stopping.Load() || time.Now().After(deadline) {
			c.logger.Warn("a power cut can lose an audit record", "method", method, "error", err)
			return
		}
	}
}

// flushAuditLog precedes the answer to a transaction.
func (c *controller) flushAuditLog() {
	if c.hasAuditTrail() {
		c.audit.follower.WriteRecords()
		if c.audit.unloggedCount.Load() == c.audit.flushedCount.Load() {
			c.config.AuditLog.FlushWithoutSync()
			return
		}
	}
	unloggedCount := c.audit.unloggedCount.Load()
	c.syncAuditLog()
	c.audit.flushedCount.Store(unloggedCount)
}

// syncAuditLog waits for a disk that is about as slow as those that each commit waits for. A slower one must delay no client.
func (c *controller) syncAuditLog() (isSynced bool) {
	suspects, _ := c.node.GetSuspects()
	suspect, _ := health.FindSuspect(suspects, c.config.Name)
	return c.config.AuditLog.FlushAndSync(suspect.Cause != health.CauseSlowDisk && !c.node.HasSlowerDisk())
}

// syncAuditTrail also writes the records that an earlier process has lost. Until
// this replica has caught up, it would find records that a later entry shows to be synced.
func (c *controller) syncAuditTrail(context.Context) {
	if !c.hasCaughtUp() || !c.hasAuditTrail() {
		return
	}
	c.machine.AuditTrail.EvictRemoved(func(name string) bool { return name == c.config.Name || c.node.IsPeer(name) })
	c.audit.follower.SyncRecords(func() (isSynced bool, lostCount uint64) {
		c.config.AuditLog.FlushWithoutSync()
		return c.config.AuditLog.FlushAndSync(true), c.config.AuditLog.GetLostCount()
	})
	if c.config.AuditLog.NeedsSync() { // The records of failures are in no log entry.
		c.config.AuditLog.FlushAndSync(true)
	}
}

// queueAuditRecord does not block, so flushAuditLog must precede the transaction's answer.
func (c *controller) queueAuditRecord(ctx context.Context, method string, err error, details ...slog.Attr) {
	c.writeAuditRecord(ctx, method, err, details...)
	if err == nil {
		c.audit.unloggedCount.Add(1)
	}
}

// writeAuditRecord accepts a ctx that has ended. It calls the handler directly, because slog.Logger would also capture the call site.
func (c *controller) writeAuditRecord(ctx context.Context, method string, err error, details ...slog.Attr) {
	caller := apiserver.GetCaller(ctx)
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.AddAttrs(slog.String("method", method), slog.String("caller", caller.Text),
		slog.String("address", caller.Address), slog.String("outcome", apiserver.GetOutcome(err)))
	record.AddAttrs(details...)
	_ = c.config.AuditLogger.Handler().Handle(ctx, record) // The log writer counts what it drops.
}

// describeOperations returns a text such as "put port/a, delete port/b".
func describeOperations(operations []*holdfastv1.Operation) string {
	text := make([]byte, 0, 128)
	for position, operation := range operations {
		if position > 0 {
			text = append(text, ", "...)
		}
		if position == maxAuditedOperations {
			text = append(strconv.AppendInt(append(text, "and "...), int64(len(operations)-position), 10), " more"...)
			break
		}
		action, kind, id := "delete ", operation.GetDelete().GetKind(), operation.GetDelete().GetId()
		if resource := operation.GetPut(); resource != nil {
			action = "put "
			kind, id = getResourceName(resource)
		}
		text = append(append(append(append(text, action...), kind...), '/'), id...)
	}
	return string(text)
}

func getResourceName(resource *holdfastv1.Resource) (kindName, id string) {
	kind, id := intent.IdentifyPut(resource)
	return kind.String(), id
}
