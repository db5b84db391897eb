package intent

import "slices"

// maxReusedSize is the number of elements above which a map, or a buffer of a Prepared, is not reused.
const maxReusedSize = 64

// Prepared is a command together with the work on it that needs no current
// state, and that another goroutine can therefore do ahead of ApplyPrepared.
type Prepared struct {
	// Origin may be set after Prepare.
	Origin Origin

	command    *Command
	parser     parser
	operations []operation
	identity   requestIdentity
	// These copies spare ApplyPrepared the cache misses of reading command.
	isTransaction, isDryRun bool
	schemaVersion           uint32
	// writesTargets says that an operation names a resource of a target kind.
	writesTargets bool
	// references is the buffer for those of the operations.
	references []reference
	// targets is the copy in which the references were looked up, or nil.
	targets *Targets
}

// Reset releases the command. It keeps the buffers unless they are large.
func (p *Prepared) Reset() {
	if max(cap(p.operations), cap(p.references)) > maxReusedSize {
		*p = Prepared{}
	}
	*p = Prepared{
		parser:     parser{canonical: *p.parser.canonical.reset()},
		operations: truncate(p.operations),
		references: truncate(p.references),
	}
}

// Prepare replaces p's command, which is nil for an empty entry.
func (p *Prepared) Prepare(command *Command) {
	p.Reset()
	p.command = command
	transaction, isTransaction := command.GetKind().(*Command_Transaction)
	if !isTransaction {
		return
	}
	request := transaction.Transaction
	p.isTransaction, p.isDryRun = true, request.GetDryRun()
	p.operations = p.parser.parseRequest(request, p.operations)
	if p.parser.err != nil {
		return
	}
	p.identity = newRequestIdentity(request.RequestId, request.IssuedAt, p.parser.canonical.buffer)
	p.identity.caller, p.identity.expiresAtMs = command.Caller, command.ExpiresAtMs
	p.schemaVersion = command.SchemaVersion
	if marker, isMarker := findMarkerInOperations(p.operations); isMarker {
		p.identity.callerPayloadHash = marker.payloadHash
	}
	const typicalReferenceCount = 3
	p.references = slices.Grow(p.references, typicalReferenceCount*len(p.operations))
	for i := range p.operations {
		p.writesTargets = p.writesTargets || kinds.isTarget[p.operations[i].kind]
		p.references = p.operations[i].listReferences(p.references)
	}
}

// GetCommand returns the command of the last Prepare.
func (p *Prepared) GetCommand() *Command { return p.command }

// IsTransaction reports whether the command of the last Prepare is a transaction or commits one.
func (p *Prepared) IsTransaction() bool { return p.isTransaction || p.IsCommitUpload() }

// IsUploadSlice reports whether the command of the last Prepare is an UploadSlice.
func (p *Prepared) IsUploadSlice() bool { return !p.isTransaction && p.command.GetUploadSlice() != nil }

// IsCommitUpload reports whether the command of the last Prepare is a CommitUpload.
func (p *Prepared) IsCommitUpload() bool {
	return !p.isTransaction && p.command.GetCommitUpload() != nil
}
