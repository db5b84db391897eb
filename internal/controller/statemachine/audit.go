package statemachine

import (
	"cmp"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/audittrail"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// appendAuditRecord accepts a nil command. The controller that was called writes the record of a failure by itself.
func (m *Machine) appendAuditRecord(entry consensus.Entry, command *intent.Command, result *intent.Result) {
	audit := command.GetAudit()
	if audit == nil || result.GetError() != nil {
		return
	}
	m.AuditTrail.Append(audit.Controller, audit.SyncedIndex, &audittrail.Record{
		Index: entry.Index, Time: entry.Time, Caller: cmp.Or(audit.Caller, command.Caller), Address: audit.Address,
		Version: result.GetVersion(), RequestID: cmp.Or(audit.RequestId, command.GetTransaction().GetRequestId()), Operations: audit.Operations,
		Method: audit.Method, Details: audit.Details,
	})
}
