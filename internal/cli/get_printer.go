package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

// maxAlignedRowCount bounds the rows that a table holds in memory to align them.
const maxAlignedRowCount = 250_000

// resourcePrinter streams pages of resources. Write errors surface when output is flushed.
type resourcePrinter struct {
	output        *bufio.Writer
	format        string
	resourceCount uint32
	// table holds the rows of tableKind, the kind being printed.
	table     table
	tableKind string
}

// printPage takes resources of one kind. statuses is parallel to it, or empty.
func (p *resourcePrinter) printPage(resources []*holdfastv1.Resource, statuses []*holdfastv1.PortStatus) error {
	switch p.format {
	case formatYAML:
		for _, resource := range resources {
			_, _ = p.output.Write(intentfile.AppendYAML(p.output.AvailableBuffer(), resource))
		}
	case formatJSON:
		firstPrefix := ",\n  "
		if p.resourceCount == 0 {
			firstPrefix = "[\n  "
		}
		if err := printJSONElements(p.output, resources, firstPrefix, ",\n  "); err != nil {
			return err
		}
	default:
		statuses = append(statuses, make([]*holdfastv1.PortStatus, max(0, len(resources)-len(statuses)))...)
		for index, resource := range resources {
			p.addTableRow(resource, statuses[index])
		}
		if p.resourceCount/maxAlignedRowCount != (p.resourceCount+uint32(len(resources)))/maxAlignedRowCount {
			p.flushTable()
		}
	}
	p.resourceCount += uint32(len(resources))
	return nil
}

// printJSONElements prints each message compactly after its prefix. It encodes them on all cores.
func printJSONElements[Message proto.Message](output io.Writer, messages []Message, firstPrefix, laterPrefix string) error {
	const chunkSize = 500
	chunks := make([]bytes.Buffer, (len(messages)+chunkSize-1)/chunkSize)
	var encoders errgroup.Group
	for chunkIndex := range chunks {
		encoders.Go(func() (err error) {
			var encoded []byte
			for index := chunkIndex * chunkSize; index < min((chunkIndex+1)*chunkSize, len(messages)) && err == nil; index++ {
				chunks[chunkIndex].WriteString([...]string{firstPrefix, laterPrefix}[min(index, 1)])
				if encoded, err = jsonOptions.MarshalAppend(encoded[:0], messages[index]); err == nil {
					err = json.Compact(&chunks[chunkIndex], encoded) // protojson's own whitespace is deliberately unstable.
				}
			}
			return err
		})
	}
	err := encoders.Wait()
	for index := 0; index < len(chunks) && err == nil; index++ {
		_, err = chunks[index].WriteTo(output)
	}
	return err
}

func (p *resourcePrinter) flushTable() {
	if p.tableKind != "" {
		p.table.Flush()
	}
}

func (p *resourcePrinter) finish() {
	switch {
	case p.format == formatJSON && p.resourceCount == 0:
		fmt.Fprintln(p.output, "[]")
	case p.format == formatJSON:
		fmt.Fprintln(p.output, "\n]")
	}
	p.flushTable()
}

var resourceHeadings = map[string][]any{
	"hypervisor":     {"TUNNEL_IP"},
	"network":        {"TENANT", "CIDRS"},
	"port":           {"NETWORK", "MAC", "IPS", "HYPERVISOR", "SECURITY_GROUPS"},
	"security_group": {"TENANT"},
	"security_rule":  {"SECURITY_GROUP", "DIRECTION", "PROTOCOL", "PORTS", "REMOTE"},
	"router":         {"TENANT", "INTERFACES", "ROUTES", "GATEWAY", "GATEWAY_HYPERVISORS"},
	"floating_ip":    {"NETWORK", "IP", "PORT", "PORT_IP"},
}

func (p *resourcePrinter) addTableRow(resource *holdfastv1.Resource, status *holdfastv1.PortStatus) {
	name := intentfile.GetResourceName(resource)
	lastHeadings, lastCells := []any{"VERSION"}, []any{resource.GetVersion()}
	if name.Kind == "port" {
		lastHeadings, lastCells = append(lastHeadings, "STATUS"), append(lastCells, status.GetState())
	}
	if name.Kind != p.tableKind {
		headings := append([]any{strings.ToUpper(name.Kind)}, resourceHeadings[name.Kind]...)
		p.table, p.tableKind = newTable(p.output, append(headings, lastHeadings...)...), name.Kind
	}
	p.table.addRow(append(append([]any{name.ID}, getResourceCells(resource)...), lastCells...)...)
}

func getResourceCells(resource *holdfastv1.Resource) []any {
	switch kind := resource.GetKind().(type) {
	case *holdfastv1.Resource_Hypervisor:
		return []any{kind.Hypervisor.GetTunnelIp()}
	case *holdfastv1.Resource_Network:
		return []any{kind.Network.GetTenant(), kind.Network.GetCidrs()}
	case *holdfastv1.Resource_Port:
		return []any{kind.Port.GetNetwork(), kind.Port.GetMac(), kind.Port.GetIps(), kind.Port.GetHypervisor(), kind.Port.GetSecurityGroups()}
	case *holdfastv1.Resource_SecurityGroup:
		return []any{kind.SecurityGroup.GetTenant()}
	case *holdfastv1.Resource_SecurityRule:
		rule := kind.SecurityRule
		ports := fmt.Sprintf("%d-%d", rule.GetPortMin(), rule.GetPortMax())
		if rule.IcmpCode != nil {
			ports = fmt.Sprintf("type %d code %d", rule.GetIcmpType(), rule.GetIcmpCode())
		} else if rule.IcmpType != nil {
			ports = fmt.Sprint("type ", rule.GetIcmpType())
		} else if rule.GetPortMax() == 0 {
			ports = "all"
		} else if rule.GetPortMin() == rule.GetPortMax() {
			ports = fmt.Sprint(rule.GetPortMin())
		}
		protocol := rule.GetProtocol()
		if rule.GetIpVersion() == 6 && protocol != entry.ICMPv6Name {
			protocol += " (IPv6)"
		}
		return []any{rule.GetSecurityGroup(), rule.GetDirection(), protocol, ports, cmp.Or(rule.GetRemoteGroup(), rule.GetRemoteCidr(), "any")}
	case *holdfastv1.Resource_Router:
		return []any{kind.Router.GetTenant(), len(kind.Router.GetInterfaces()), len(kind.Router.GetRoutes()), kind.Router.GetGateway().GetIps(), kind.Router.GetGateway().GetHypervisors()}
	case *holdfastv1.Resource_FloatingIp:
		return []any{kind.FloatingIp.GetNetwork(), kind.FloatingIp.GetIp(), kind.FloatingIp.GetPort(), kind.FloatingIp.GetPortIp()}
	}
	return nil
}
