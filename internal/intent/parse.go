package intent

import (
	"errors"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// operation is a parsed put or delete.
type operation struct {
	index int
	resourceName
	expectedVersion *uint64
	// source has the names of the references. It is nil for a delete.
	source     *holdfastv1.Resource
	references []reference
	retained   retainedKeys
	// isRefresh means that the request does not name the resource, which keeps its version.
	isRefresh bool
	// Change.New has only the addresses and values of source until the references are resolved.
	Change
}

// CheckRequest performs the checks that need no state, so that an invalid
// request need not be proposed. Its error is an *Error.
func CheckRequest(request *holdfastv1.ApplyRequest) error {
	var p parser
	p.parseRequest(request, nil)
	if p.err != nil {
		return p.err
	}
	return nil
}

// parseRequest appends the operations of request to operations.
func (p *parser) parseRequest(request *holdfastv1.ApplyRequest, operations []operation) []operation {
	p.checkRequestIdentity(request.GetRequestId(), request.GetIssuedAt())
	count := p.checkCount("operations", len(request.GetOperations()), MaxOperations)
	if count == 0 {
		p.rejectValue(field{name: "operations"}, "", "must have at least one element")
	}
	operations = slices.Grow(operations, count)
	for index := 0; index < count && p.err == nil; index++ {
		parsed := p.parseOperation(request.Operations[index])
		parsed.index = index
		p.work += countWork(parsed.New)
		p.err = p.err.attributeTo(&parsed)
		p.requiredFeature.attributeTo(&parsed)
		operations = append(operations, parsed)
	}
	return operations
}

func (p *parser) checkRequestIdentity(requestID string, issuedAt *timestamppb.Timestamp) {
	if len(requestID) > MaxRequestIDLength {
		p.rejectValue(field{name: "request_id"}, requestID,
			"has %d bytes, but at most %d are allowed", len(requestID), MaxRequestIDLength)
	}
	if issuedAt != nil && !issuedAt.IsValid() {
		p.rejectValue(field{name: FieldIssuedAt}, issuedAt.Seconds, "is not a valid timestamp")
	}
}

func (p *parser) parseOperation(source *holdfastv1.Operation) (parsed operation) {
	switch {
	case source.GetPut() != nil:
		parsed.source = source.GetPut()
		labels := p.parseLabels(parsed.source.GetLabels())
		parsed.New, parsed.id = p.parseResource(parsed.source)
		if parsed.New != nil {
			parsed.kind = parsed.New.GetKind()
			parsed.New.GetMetadata().Labels = labels
		}
	case source.GetDelete() != nil:
		var err error
		parsed.id = source.GetDelete().Id
		parsed.kind, err = ParseKind(source.GetDelete().Kind)
		if errors.As(err, &p.err) {
			return parsed
		}
		p.canonical.writeCount(0)
		p.checkKind(parsed.kind)
	default:
		p.rejectValue(field{name: "action"}, "", "must be put or delete")
		return parsed
	}
	p.checkName(field{name: "id"}, parsed.id)
	if parsed.New != nil {
		parsed.New.GetMetadata().ID = parsed.id
	}
	parsed.expectedVersion = source.ExpectedVersion
	p.canonical.writeBool(source.ExpectedVersion != nil)
	p.canonical.writeVarint(source.GetExpectedVersion())
	return parsed
}

func (p *parser) parseResource(source *holdfastv1.Resource) (resource Resource, id string) {
	declared, header := readPutHeader(source)
	if declared.kind == 0 {
		p.rejectValue(field{name: "put"}, "", "must contain a resource of one of the kinds %v", kinds.names)
		return nil, ""
	}
	p.checkKind(declared.kind)
	if declared.tenancy == tenancyStated {
		p.checkName(field{name: "tenant"}, header.tenant)
	}
	return declared.parse(p, source), header.id
}

func (p *parser) checkKind(kind Kind) {
	p.canonical.writeCount(int(kind))
	if version := kind.getDescriptor().featureVersion; version > FeatureVersion1 {
		p.requireFeature(version, field{name: "kind"}, kind)
	}
}
