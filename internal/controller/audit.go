package controller

import (
	"context"
	"log/slog"
	"strconv"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// maxAuditedOperations bounds the size of an audit record.
const maxAuditedOperations = 16

// auditCall logs the outcome of a state-changing call with its caller. The record has
// left the process when auditCall returns, so a crash cannot lose that of an answered call.
func (c *controller) auditCall(ctx context.Context, method string, err error, details ...slog.Attr) {
	if fence := consensus.GetPrecondition(ctx); err != nil && fence != nil && fence.IsAdvanced() {
		details = append(details, slog.Bool("has_effect", true))
	} else if apiserver.GetOutcome(err) == apiserver.ReasonConflict {
		return // The attempt has changed nothing, and is repeated.
	}
	c.queueAuditRecord(ctx, method, err, details...)
	c.flushAuditLog()
}

// flushAuditLog waits for a disk that is about as slow as those that each commit waits for. A slower one must delay no client.
func (c *controller) flushAuditLog() {
	suspects, _ := c.node.GetSuspects()
	suspect, _ := health.FindSuspect(suspects, c.config.Name)
	c.config.FlushAuditLog(suspect.Cause != health.CauseSlowDisk && !c.node.HasSlowerDisk())
}

// queueAuditRecord does not block, so flushAuditLog must precede the call's answer. ctx may
// have ended. It calls the handler directly, because slog.Logger would also capture the call site.
func (c *controller) queueAuditRecord(ctx context.Context, method string, err error, details ...slog.Attr) {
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
