package intent

import (
	"cmp"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	// MaxKbps limits a rate, and MaxBurstKbit a burst. That burst has fewer than 2^32 bits.
	MaxKbps, MaxBurstKbit = 1_000_000_000, 4_000_000
	// minBurstKbit holds a packet of 64 KiB from segmentation offload, which a smaller bucket would never pass.
	minBurstKbit = 600
)

// PortSettings has the fields of FeatureVersion5 that only the port's own hypervisors need.
type PortSettings struct {
	IsDisabled bool
	Bandwidth  Bandwidth
	InstanceID string
	// MetadataIP is a copy of the network's, and TenantName is set with it.
	MetadataIP entry.IP
	TenantName string
}

// Bandwidth is the resolved form of a port's limits. Zero means that a field was not set.
type Bandwidth struct {
	EgressKbps, IngressKbps, BurstKbit uint32
}

// GetBurstKbit returns the burst of the direction with the rate kbps. TCP needs the default to reach a policed rate.
// A datapath refills a bucket once per millisecond at best, so it holds at least the amount of 10 ms.
func (b Bandwidth) GetBurstKbit(kbps uint32) uint32 {
	return min(max(minBurstKbit, kbps/100, cmp.Or(b.BurstKbit, kbps/5*4)), MaxBurstKbit)
}

// GetMetadataIdentity must be called only for a port with a MetadataIP.
func (p *Port) GetMetadataIdentity() entry.MetadataIdentity {
	return entry.MetadataIdentity{InstanceID: cmp.Or(p.InstanceID, p.ID), Tenant: p.TenantName}
}

// ListMetadataSources returns the entry.MetadataSource.IP of each of the port's entries.
func (p *Port) ListMetadataSources() []entry.IP {
	if p.IPv6 == nil {
		return p.IPs
	}
	return append(slices.Clip(p.IPs), 0)
}

func (s *PortSettings) hasSettings() bool { return *s != PortSettings{} }

func (s *PortSettings) visitSettings(v fieldVisitor) {
	v.visitBool(&s.IsDisabled)
	visitVarint(v, &s.Bandwidth.EgressKbps)
	visitVarint(v, &s.Bandwidth.IngressKbps)
	visitVarint(v, &s.Bandwidth.BurstKbit)
	v.visitString(&s.InstanceID)
	v.visitIP(&s.MetadataIP)
	v.visitString(&s.TenantName)
}

func (p *parser) parsePortSettings(source *holdfastv1.Port, port *Port) {
	if port.IsDisabled = source.Disabled; port.IsDisabled {
		p.beginExtensionOf(FeatureVersion5, "disabled", true)
	}
	if port.InstanceID = source.InstanceId; port.InstanceID != "" {
		p.beginExtensionOf(FeatureVersion5, "instance_id", port.InstanceID)
		p.checkName(field{name: "instance_id"}, port.InstanceID)
	}
	if source.Bandwidth == nil {
		return
	}
	p.beginExtensionOf(FeatureVersion5, "bandwidth", "")
	parseAmount := func(name string, value, limit uint32) uint32 {
		if p.canonical.writeNumber(value); value > limit {
			p.rejectValue(field{name: name}, value, "must be at most %d", limit)
		}
		return value
	}
	port.Bandwidth = Bandwidth{
		EgressKbps:  parseAmount("bandwidth.egress_kbps", source.Bandwidth.EgressKbps, MaxKbps),
		IngressKbps: parseAmount("bandwidth.ingress_kbps", source.Bandwidth.IngressKbps, MaxKbps),
		BurstKbit:   parseAmount("bandwidth.burst_kbit", source.Bandwidth.BurstKbit, MaxBurstKbit),
	}
	if port.Bandwidth.BurstKbit != 0 && port.Bandwidth.EgressKbps|port.Bandwidth.IngressKbps == 0 {
		p.rejectValue(field{name: "bandwidth.burst_kbit"}, port.Bandwidth.BurstKbit, "needs egress_kbps or ingress_kbps")
	}
}

func (s *PortSettings) exportSettings(exported *holdfastv1.Port) {
	exported.Disabled, exported.InstanceId = s.IsDisabled, s.InstanceID
	if s.Bandwidth != (Bandwidth{}) {
		exported.Bandwidth = &holdfastv1.Bandwidth{EgressKbps: s.Bandwidth.EgressKbps, IngressKbps: s.Bandwidth.IngressKbps, BurstKbit: s.Bandwidth.BurstKbit}
	}
}

// copyMetadataService needs the tenant of port.
func (t *transaction) copyMetadataService(port *Port, network *Network) {
	if port.MetadataIP, port.TenantName = network.GetMetadataIP(), ""; port.MetadataIP != 0 {
		port.TenantName = t.GetTenantName(port.Tenant)
	}
}

// countSettingEntries returns the number of entries that the settings add to each hypervisor of the port. The identity counts as one.
func (p *Port) countSettingEntries() int {
	count := int(min(1, p.Bandwidth.EgressKbps) + min(1, p.Bandwidth.IngressKbps))
	if p.IsDisabled {
		count++
	}
	if p.MetadataIP != 0 {
		count += 2 + len(p.ListMetadataSources())
	}
	return count
}
