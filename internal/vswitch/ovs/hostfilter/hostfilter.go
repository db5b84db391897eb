// Package hostfilter keeps guests from the host's network stack, and tunnel packets from its conntrack table, with nftables.
package hostfilter

import (
	"encoding/binary"
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Filter is the agent's nftables tables, which outlive it. The methods must
// run in the namespace of ovs-vswitchd.
type Filter struct {
	TableName string
	// content is that of the tables when the ruleset had generation, which is 0 if unknown.
	content    Content
	generation uint32
	// listing is what the kernel returned for content.
	listing []any
}

// Content selects the rules.
type Content struct {
	// SkipsTunnelTracking is for the kernel datapath. Each inner connection has its own
	// outer source port, so it would add two entries that count for no tenant.
	SkipsTunnelTracking bool
	// Devices, otherwise, are separated from the host's network stack. ovs-vswitchd reads
	// them through packet sockets, which get a copy of each packet before the nftables hooks,
	// so the stack would get it too. The tables match names, which covers a device that is recreated.
	Devices []string
	// LinuxBridges are between a guest and its interface. On either datapath, each is a device of the host's stack.
	LinuxBridges []string
}

// filterChain has one rule.
type filterChain struct {
	name        string
	hook        *nftables.ChainHook
	priority    nftables.ChainPriority
	expressions []expr.Any
}

const (
	// devicePriority precedes reassembly and conntrack, so that a guest cannot fill their tables either.
	devicePriority     = -500
	deviceSetName      = "interfaces"
	linuxBridgeSetName = "linux-bridges"
)

var (
	arpInputHook, arpOutputHook = nftables.ChainHookRef(0), nftables.ChainHookRef(1) // NF_ARP_IN and NF_ARP_OUT.

	deviceChains = map[nftables.TableFamily][]filterChain{
		nftables.TableFamilyINet: {
			newDropChain("prerouting", nftables.ChainHookPrerouting, matchDevice(expr.MetaKeyIIFNAME, deviceSetName, false)),
			newDropChain("postrouting", nftables.ChainHookPostrouting, matchDevice(expr.MetaKeyOIFNAME, deviceSetName, false)),
		},
		nftables.TableFamilyARP: {
			newDropChain("input", arpInputHook, matchDevice(expr.MetaKeyIIFNAME, deviceSetName, false)),
			newDropChain("output", arpOutputHook, matchDevice(expr.MetaKeyOIFNAME, deviceSetName, false)),
		},
	}
	// With br_netfilter, bridged packets pass prerouting, forward and postrouting too, with the bridge as both devices.
	linuxBridgeChains = map[nftables.TableFamily][]filterChain{
		nftables.TableFamilyINet: {
			newDropChain("bridge-input", nftables.ChainHookInput, matchDevice(expr.MetaKeyIIFNAME, linuxBridgeSetName, false)),
			newDropChain("bridge-output", nftables.ChainHookOutput, matchDevice(expr.MetaKeyOIFNAME, linuxBridgeSetName, false)),
			newDropChain("bridge-forward", nftables.ChainHookForward,
				slices.Concat(matchDevice(expr.MetaKeyIIFNAME, linuxBridgeSetName, false), matchDevice(expr.MetaKeyOIFNAME, linuxBridgeSetName, true))),
		},
		nftables.TableFamilyARP: {newDropChain("bridge-input", arpInputHook, matchDevice(expr.MetaKeyIIFNAME, linuxBridgeSetName, false))},
	}
	tunnelChains = map[nftables.TableFamily][]filterChain{
		nftables.TableFamilyINet: {newTunnelChain("prerouting", nftables.ChainHookPrerouting), newTunnelChain("output", nftables.ChainHookOutput)},
	}
)

func matchDevice(key expr.MetaKey, setName string, isInverted bool) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Lookup{SourceRegister: 1, SetName: setName, Invert: isInverted}}
}

func newDropChain(name string, hook *nftables.ChainHook, match []expr.Any) filterChain {
	return filterChain{name, hook, devicePriority, append(match, &expr.Verdict{Kind: expr.VerdictDrop})}
}

// newTunnelChain has `udp dport 6081 notrack`. The raw priority follows reassembly, so fragments match too.
func newTunnelChain(name string, hook *nftables.ChainHook) filterChain {
	return filterChain{name, hook, *nftables.ChainPriorityRaw, []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_UDP}},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.BigEndian.AppendUint16(nil, vswitch.TunnelUDPPort)},
		&expr.Notrack{},
	}}
}

// getRules returns the chains of each table, and the sets of device names that every table has.
func (c Content) getRules() (chains map[nftables.TableFamily][]filterChain, sets map[string][]string) {
	chains, sets = maps.Clone(tunnelChains), map[string][]string{}
	if !c.SkipsTunnelTracking {
		chains, sets[deviceSetName] = maps.Clone(deviceChains), c.Devices
	}
	if len(c.LinuxBridges) > 0 {
		sets[linuxBridgeSetName] = c.LinuxBridges
		for family, added := range linuxBridgeChains {
			chains[family] = slices.Concat(chains[family], added)
		}
	}
	return chains, sets
}

// GetContent returns the argument of the last successful SetContent.
func (f *Filter) GetContent() Content { return f.content }

// SetContent replaces the tables atomically, unless neither content nor any part of
// the ruleset has changed. isRepair means that another program had changed the tables.
func (f *Filter) SetContent(content Content) (isRepair bool, err error) {
	generation, err := getRulesetGeneration()
	if err != nil || generation == f.generation && reflect.DeepEqual(content, f.content) {
		return false, err
	}
	isRepair = f.generation != 0 && generation != f.generation && !reflect.DeepEqual(f.listTables(), f.listing)
	var batch nftables.Conn
	families, sets := content.getRules()
	if f.generation != 0 {
		previousFamilies, _ := f.content.getRules()
		for family := range previousFamilies {
			batch.DelTable(batch.AddTable(&nftables.Table{Name: f.TableName, Family: family}))
		}
	}
	for family, chains := range families {
		table := &nftables.Table{Name: f.TableName, Family: family}
		batch.DelTable(batch.AddTable(table)) // The deletion of an absent table would fail the batch.
		batch.AddTable(table)
		for name, devices := range sets {
			if err := addDeviceSet(&batch, table, name, devices); err != nil {
				return false, err
			}
		}
		for _, chain := range chains {
			added := batch.AddChain(&nftables.Chain{Table: table, Name: chain.name, Type: nftables.ChainTypeFilter, Hooknum: chain.hook, Priority: &chain.priority})
			batch.AddRule(&nftables.Rule{Table: table, Chain: added, Exprs: chain.expressions})
		}
	}
	if err := batch.Flush(); err != nil {
		return false, err
	}
	// If another writer came in between, the generation is higher and the next call writes again.
	f.content, f.generation = content, generation+1
	f.listing = f.listTables()
	return isRepair, nil
}

// listTables returns the rules and the number of devices, to compare with another listing. What cannot be read is empty.
func (f *Filter) listTables() (listing []any) {
	var connection nftables.Conn
	families, sets := f.content.getRules()
	for _, family := range slices.Sorted(maps.Keys(families)) {
		table := &nftables.Table{Name: f.TableName, Family: family}
		for _, name := range slices.Sorted(maps.Keys(sets)) {
			elements, _ := connection.GetSetElements(&nftables.Set{Table: table, Name: name})
			listing = append(listing, len(elements))
		}
		for _, chain := range families[family] {
			rules, _ := connection.GetRules(table, &nftables.Chain{Name: chain.name})
			listing = append(listing, rules)
		}
	}
	return listing
}

func addDeviceSet(batch *nftables.Conn, table *nftables.Table, name string, devices []string) error {
	elements := make([]nftables.SetElement, len(devices))
	for index, device := range devices {
		elements[index].Key = make([]byte, unix.IFNAMSIZ)
		copy(elements[index].Key, device)
	}
	set := &nftables.Set{Table: table, Name: name, KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian}
	err := batch.AddSet(set, nil)
	const elementsPerMessage = 1000 // A netlink attribute holds 64 KiB.
	for chunk := range slices.Chunk(elements, elementsPerMessage) {
		err = errors.Join(err, batch.SetAddElements(set, chunk))
	}
	return err
}

// getRulesetGeneration returns the number that the kernel increments with each nftables transaction.
func getRulesetGeneration() (uint32, error) {
	connection, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	const headerLength = 4 // struct nfgenmsg.
	replies, err := connection.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETGEN, Flags: netlink.Request},
		Data:   make([]byte, headerLength),
	})
	if err != nil {
		return 0, err
	}
	attributes, err := netlink.UnmarshalAttributes(replies[0].Data[headerLength:])
	for _, attribute := range attributes {
		if attribute.Type == unix.NFTA_GEN_ID {
			return binary.BigEndian.Uint32(attribute.Data), nil
		}
	}
	return 0, errors.Join(errors.New("the kernel's reply lacks NFTA_GEN_ID"), err)
}
