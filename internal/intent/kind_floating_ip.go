package intent

import (
	"cmp"
	"slices"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The port has a copy of its floating IPs, and derives their entries.
var floatingIPKind = descriptor{
	kind: KindFloatingIP, name: "floating_ip", featureVersion: FeatureVersion3,
	table: tableFloatingIPs, tenancy: tenancyInherited,
	references:  []referenceIndex{{KindNetwork, tableNetworkFloatingIPs, getIDFromKey}},
	newResource: func() Resource { return &FloatingIP{} },
	readHeader: func(put *holdfastv1.Resource) (putHeader, bool) {
		source := put.GetFloatingIp()
		return putHeader{id: source.GetId(), owner: source.GetNetwork()}, source != nil
	},
	parse: func(p *parser, put *holdfastv1.Resource) Resource { return p.parseFloatingIP(put.GetFloatingIp()) },
	appendReferences: func(buffer []reference, put *holdfastv1.Resource) []reference {
		return append(buffer, newReference(KindNetwork, put.GetFloatingIp().Network))
	},
	scanFilterTargets: func(resource Resource, yield func(Kind, uint32) bool) {
		yield(KindNetwork, resource.(*FloatingIP).Network)
	},
	links: []*link{{
		field: "port", target: KindPort, table: tablePortFloatingIPs,
		getTargetID: func(referrer Resource) string { return referrer.(*FloatingIP).Port },
		encodeValue: func(referrer Resource, value *encoder) {
			referrer.(*FloatingIP).Translation.visitFields(fieldVisitor{encoder: value})
		},
		mayHaveLinks: func(old Resource) bool { return len(old.(*Port).Translations) > 0 },
		updateTarget: (*transaction).copyTranslations,
	}},
}

// FloatingIP is the resolved form of a floating IP. Its PortIP is 0 for the port's first IP.
type FloatingIP struct {
	Metadata
	Translation
	// Port is an ID, or empty.
	Port string
}

// Translation maps IP in the provider network Network to PortIP.
type Translation struct {
	Network    uint32
	IP, PortIP entry.IP
}

func (n *Translation) visitFields(v fieldVisitor) {
	visitVarint(v, &n.Network)
	v.visitIP(&n.IP)
	v.visitIP(&n.PortIP)
}

// GetKind returns KindFloatingIP.
func (*FloatingIP) GetKind() Kind { return KindFloatingIP }

func (f *FloatingIP) copyTargetValues(references []reference) { f.Network = references[0].getNumber() }
func (*FloatingIP) countEntries() int                         { return 1 }
func (*FloatingIP) changesDependencies(Resource) bool         { return false }

func (f *FloatingIP) visitFields(v fieldVisitor) {
	f.Translation.visitFields(v)
	v.visitString(&f.Port)
}

func (p *parser) parseFloatingIP(source *holdfastv1.FloatingIP) *FloatingIP {
	p.checkName(field{name: "network"}, source.Network)
	p.checkOptionalName(field{name: "port"}, source.Port)
	floating := &FloatingIP{Port: source.Port}
	floating.IP = p.parseIP(field{name: "ip"}, source.Ip)
	p.canonical.writeBool(source.PortIp != "")
	if source.PortIp != "" {
		floating.PortIP = p.parseIP(field{name: "port_ip"}, source.PortIp)
		if source.Port == "" {
			p.rejectValue(field{name: "port_ip"}, source.PortIp, "needs port")
		}
	}
	return floating
}

func (f *FloatingIP) export(s *Snapshot) *holdfastv1.Resource {
	floating := &holdfastv1.FloatingIP{Id: f.ID, Network: s.GetID(KindNetwork, f.Network), Ip: f.IP.String(), Port: f.Port, Labels: f.Labels.toMap()}
	if f.PortIP != 0 {
		floating.PortIp = f.PortIP.String()
	}
	return &holdfastv1.Resource{Kind: &holdfastv1.Resource_FloatingIp{FloatingIp: floating}}
}

func (f *FloatingIP) listIndexKeys(keys *keyList, _ Resource, _ retainedKeys) {
	keys.add(tableNetworkFloatingIPs, newNameKey(f.Network, f.ID))
	keys.add(tableMACs, newMACKey(f.Network, entry.GetFloatingMAC(f.IP)))
	keys.add(tableIPs, newPairKey(f.Network, uint32(f.IP)))
}

func (f *FloatingIP) addToIndexes(t *transaction, current *operation) *Error {
	network, err := checkReference[*Network](t, field{name: "network"}, &current.references[0], 0)
	if err != nil {
		return err
	}
	f.Tenant = network.Tenant
	if network.Provider == nil {
		return newConflict("network", network.ID, "is not a provider network")
	}
	t.putKey(tableNetworkFloatingIPs, newNameKey(f.Network, f.ID), nil)
	return t.claimPublicIP(field{name: "ip"}, network, f.IP, f)
}

// claimPublicIP assigns ip and its entry.GetFloatingMAC to owner, a floating IP or a router.
func (t *transaction) claimPublicIP(path field, network *Network, ip entry.IP, owner Resource) *Error {
	mac := entry.GetFloatingMAC(ip)
	if err := t.claimIP(path, network, entry.Neighbor{IP: ip, MAC: mac}); err != nil {
		return err
	}
	if err := t.claimMAC(path, ip.String, network, entry.MACLocation{MAC: mac}, owner); err != nil {
		return err
	}
	cidr, _ := network.findCIDR(ip)
	return cmp.Or(checkHostIP(path, ip, cidr), t.checkNextHop(network, path, ip.Addr()))
}

// copyTranslations checks a port against its floating IPs of the end state, and stores those in it.
// An error names a field of cause, which is an operation on the port or on one of them.
func (t *transaction) copyTranslations(target Resource, cause *operation) *Error {
	port := target.(*Port)
	name := resourceName{KindPort, port.ID}
	if _, isChanged := t.findNewForm(name); !isChanged {
		// The port keeps its version, and no index key depends on its translations.
		t.lastIndexes[name], t.changes = ^len(t.changes), append(t.changes, Change{Old: new(*port), New: port})
		if err := t.chargeWork(2 * countWork(port)); err != nil {
			return err
		}
	}
	var translations []Translation
	for id, value := range t.scanLinks(tablePortFloatingIPs, port.ID) {
		var added Translation
		added.visitFields(fieldVisitor{decoder: &decoder{remaining: value}})
		if err := t.checkTranslation(port, &added, translations); err != nil {
			return attributeLinkError(err, resourceName{KindFloatingIP, id}, cause)
		}
		if err := t.chargeWork(referrerWork); err != nil {
			return err
		}
		translations = append(translations, added)
	}
	port.Translations = translations
	t.storeResource(port)
	return nil
}

// checkTranslation also replaces a PortIP of 0.
func (t *transaction) checkTranslation(port *Port, added *Translation, others []Translation) *Error {
	switch {
	case len(port.IPs) == 0:
		return newConflict("port", port.ID, "the port has no IP")
	case len(others) == 0 && t.FindNetwork(port.Network).Provider != nil:
		return newConflict("port", port.ID, "the port is in a provider network")
	}
	added.PortIP = cmp.Or(added.PortIP, port.IPs[0])
	if !slices.Contains(port.IPs, added.PortIP) {
		return newConflict("port_ip", added.PortIP, "is not an IP of port %q", port.ID)
	}
	for _, other := range others {
		if other.PortIP == added.PortIP {
			return newConflict("port_ip", added.PortIP, "cannot have both floating IPs %s and %s", other.IP, added.IP)
		}
	}
	return nil
}
