// Package presence rejects requests in which a blank or missing field would
// widen an operation, as an unset template variable does. Protobuf cannot tell
// such a field from its zero value, so the checks take the fields as they were
// written in an intent file or in a JSON request. It also rejects unknown fields.
package presence

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// State says how a field was written.
type State uint8

// The states. Empty is the empty string.
const (
	Absent State = iota
	Null
	Empty
	Set
)

func (s State) isBlank() bool { return s == Null || s == Empty }

// Fields has the state of each field of one message, by field index.
type Fields [64]State

// Error names a field whose absence or blank value is not accepted.
type Error struct{ Field, Reason string }

func (e *Error) Error() string { return fmt.Sprintf("field %s: %s", e.Field, e.Reason) }

type writtenMessage struct {
	descriptors protoreflect.FieldDescriptors
	fields      *Fields
}

func (w writtenMessage) getState(name string) State {
	return w.fields[w.descriptors.ByName(protoreflect.Name(name)).Index()]
}

// rejectBlank returns an error for the first of names that is blank.
func (w writtenMessage) rejectBlank(purposeOfOmission string, names ...string) *Error {
	for _, name := range names {
		if w.getState(name).isBlank() {
			return &Error{name, "is blank: give it a value, or omit it to " + purposeOfOmission}
		}
	}
	return nil
}

// rejectBlankSelection accepts blank fields among names if another of them has
// a value, or if allowsZeroValues is set and all are the empty string.
func (w writtenMessage) rejectBlankSelection(allowsZeroValues bool, purposeOfOmission string, names ...string) *Error {
	for _, name := range names {
		if w.getState(name) == Set {
			return nil
		}
		allowsZeroValues = allowsZeroValues && w.getState(name) == Empty
	}
	if allowsZeroValues {
		return nil
	}
	return w.rejectBlank(purposeOfOmission, names...)
}

// CheckMessage checks the fields of message, but not of the messages in it.
// allowsZeroValues accepts the output of an encoder that writes every field.
func CheckMessage(message protoreflect.Message, fields *Fields, allowsZeroValues bool) *Error {
	written := writtenMessage{message.Descriptor().Fields(), fields}
	switch typed := message.Interface().(type) {
	case *holdfastv1.SecurityRule:
		return checkRule(typed, written, allowsZeroValues)
	case *holdfastv1.Network:
		if written.getState("dhcp").isBlank() {
			return &Error{"dhcp", "is blank: write {} to enable DHCP with its defaults, or omit it to disable DHCP"}
		}
		return written.rejectBlank("create an overlay network", "provider")
	case *holdfastv1.Subnet:
		if written.getState("dhcp").isBlank() {
			return &Error{"dhcp", "is blank: write {} to enable DHCP with its defaults, or omit it to disable DHCP in this subnet"}
		}
	case *holdfastv1.Router:
		return written.rejectBlank("have no gateway", "gateway")
	case *holdfastv1.Bandwidth:
		return written.rejectBlank("set no limit in that direction", "egress_kbps", "ingress_kbps")
	case *holdfastv1.Port:
		if err := cmp.Or(written.rejectBlank("enable the port", "disabled"), written.rejectBlank("set no limit", "bandwidth")); err != nil {
			return err
		}
		// The network's tenant may disable port security in a shared network, and other tenants may not.
		return written.rejectBlankSelection(allowsZeroValues, "use the network's tenant", "tenant")
	case *holdfastv1.FloatingIP:
		if typed.Port != "" {
			return written.rejectBlankSelection(allowsZeroValues, "use the port's first IP", "port_ip")
		}
	case *holdfastv1.Provider:
		return written.rejectBlank("use untagged frames", "vlan")
	case *holdfastv1.Resource:
		return written.rejectBlank("replace any version", "version")
	case *holdfastv1.Operation:
		return written.rejectBlank("accept any version", "expected_version")
	case *holdfastv1.ApplyRequest:
		return written.rejectBlank("apply the transaction", "dry_run")
	case *holdfastv1.RaiseFeatureVersionRequest:
		return written.rejectBlank("raise the feature version", "dry_run")
	case *holdfastv1.SetQuotaRequest:
		// The service rejects an empty tenant in every encoding.
		return written.rejectBlankSelection(true, "change the cluster's default", "tenant")
	case *holdfastv1.SetWeightRequest:
		return written.rejectBlank("give the controller no agents", "weight")
	case *holdfastv1.DrainRequest, *holdfastv1.RevokeRequest, *holdfastv1.SetMaintenanceRequest:
		return written.rejectBlank("use the default, false", "undo")
	case *holdfastv1.AdoptRequest:
		if err := written.rejectBlank("adopt the switches", "preview"); err != nil {
			return err
		}
		return written.rejectBlank("select every held agent", "hypervisors")
	case *holdfastv1.WatchRequest:
		if err := written.rejectBlank("start at the current version", "from_version"); err != nil {
			return err
		}
		if err := written.rejectBlank("continue even after a restore", "history_id"); err != nil {
			return err
		}
		return checkFilters(typed.Labels, written, allowsZeroValues, "watch without this filter")
	case *holdfastv1.ListRequest:
		return checkFilters(typed.Labels, written, allowsZeroValues, "list without this filter")
	}
	return nil
}

func checkFilters(labels map[string]string, written writtenMessage, allowsZeroValues bool, purposeOfOmission string) *Error {
	if len(labels) > 0 {
		return nil
	}
	if err := written.rejectBlank(purposeOfOmission, "labels"); err != nil {
		return err
	}
	names := []string{"tenant", "network", "hypervisor", "security_group"}
	// A stub that was generated before id existed writes every field but that.
	if written.getState("id") != Absent {
		names = append(names, "id")
	}
	return written.rejectBlankSelection(allowsZeroValues, purposeOfOmission, names...)
}

func checkRule(rule *holdfastv1.SecurityRule, written writtenMessage, allowsZeroValues bool) *Error {
	// ICMP has no ports, so blank ones admit nothing more.
	isICMP := slices.Contains([]string{"icmp", "1", "icmpv6", "58"}, strings.ToLower(rule.Protocol))
	if !isICMP {
		if err := written.rejectBlank("admit all ports", "port_min", "port_max"); err != nil {
			return err
		}
	}
	if isICMP {
		if err := written.rejectBlank("admit all ICMP messages", "icmp_type", "icmp_code"); err != nil {
			return err
		}
	}
	if rule.PortMax != 0 && written.getState("port_min") == Absent {
		return &Error{"port_min", fmt.Sprintf("is required with port_max: %[1]d admits one port, and 0 admits ports 0 to %[1]d", rule.PortMax)}
	}
	if err := cmp.Or(written.rejectBlank("admit any protocol", "protocol"), written.rejectBlank("admit IPv4", "ip_version")); err != nil {
		return err
	}
	return written.rejectBlankSelection(allowsZeroValues, "admit any address", "remote_cidr", "remote_group")
}
