package ovs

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
)

// hostFilter is the agent's nftables tables, which outlive it. The methods must
// run in the namespace of ovs-vswitchd.
type hostFilter struct {
	tableName string
	// content is that of the tables when the ruleset had generation, which is 0 if unknown.
	content    filterContent
	generation uint32
	// listing is what the kernel returned for content.
	listing []any
}

// filterContent selects one of two kinds of rules.
type filterContent struct {
	// skipsTunnelTracking is for the kernel datapath. Each inner connection has its own
	// outer source port, so it would add two entries that count for no tenant.
	skipsTunnelTracking bool
	// devices, otherwise, are separated from the host's network stack. ovs-vswitchd reads
	// them through packet sockets, which get a copy of each packet before the nftables hooks,
	// so the stack would get it too. The tables match names, which covers a device that is recreated.
	devices []string
}

// filterChain has one rule. device is the key that it looks up in the set of devices.
type filterChain struct {
	name   string
	hook   *nftables.ChainHook
	device expr.MetaKey
}

var (
	deviceChains = map[nftables.TableFamily][]filterChain{
		nftables.TableFamilyINet: {
			{"prerouting", nftables.ChainHookPrerouting, expr.MetaKeyIIFNAME},
			{"postrouting", nftables.ChainHookPostrouting, expr.MetaKeyOIFNAME},
		},
		nftables.TableFamilyARP: {
			{"input", nftables.ChainHookRef(0), expr.MetaKeyIIFNAME},  // NF_ARP_IN.
			{"output", nftables.ChainHookRef(1), expr.MetaKeyOIFNAME}, // NF_ARP_OUT.
		},
	}
	tunnelChains = map[nftables.TableFamily][]filterChain{
		nftables.TableFamilyINet: {{name: "prerouting", hook: nftables.ChainHookPrerouting}, {name: "output", hook: nftables.ChainHookOutput}},
	}
)

const (
	// devicePriority precedes reassembly and conntrack, so that a guest cannot fill their tables either.
	devicePriority = -500
	deviceSetName  = "interfaces"
)

func (c filterContent) getChains() map[nftables.TableFamily][]filterChain {
	if c.skipsTunnelTracking {
		return tunnelChains
	}
	return deviceChains
}

// setContent replaces the tables atomically, unless neither content nor any part of
// the ruleset has changed. isRepair means that another program had changed the tables.
func (f *hostFilter) setContent(content filterContent) (isRepair bool, err error) {
	generation, err := getRulesetGeneration()
	if err != nil || generation == f.generation && reflect.DeepEqual(content, f.content) {
		return false, err
	}
	isRepair = f.generation != 0 && generation != f.generation && !reflect.DeepEqual(f.listTables(), f.listing)
	var batch nftables.Conn
	for family, chains := range content.getChains() {
		table := &nftables.Table{Name: f.tableName, Family: family}
		batch.DelTable(batch.AddTable(table)) // The deletion of an absent table would fail the batch.
		batch.AddTable(table)
		if content.skipsTunnelTracking {
			addTunnelRules(&batch, table, chains)
		} else if err := addDeviceRules(&batch, table, chains, content.devices); err != nil {
			return false, err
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
func (f *hostFilter) listTables() (listing []any) {
	var connection nftables.Conn
	families := f.content.getChains()
	for _, family := range slices.Sorted(maps.Keys(families)) {
		table := &nftables.Table{Name: f.tableName, Family: family}
		elements, _ := connection.GetSetElements(&nftables.Set{Table: table, Name: deviceSetName})
		listing = append(listing, len(elements))
		for _, chain := range families[family] {
			rules, _ := connection.GetRules(table, &nftables.Chain{Name: chain.name})
			listing = append(listing, rules)
		}
	}
	return listing
}

func addRule(batch *nftables.Conn, table *nftables.Table, chain filterChain, priority *nftables.ChainPriority, expressions ...expr.Any) {
	added := batch.AddChain(&nftables.Chain{Table: table, Name: chain.name, Type: nftables.ChainTypeFilter, Hooknum: chain.hook, Priority: priority})
	batch.AddRule(&nftables.Rule{Table: table, Chain: added, Exprs: expressions})
}

// addTunnelRules adds `udp dport 6081 notrack`. The raw priority follows reassembly, so fragments match too.
func addTunnelRules(batch *nftables.Conn, table *nftables.Table, chains []filterChain) {
	for _, chain := range chains {
		addRule(batch, table, chain, nftables.ChainPriorityRaw,
			&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_UDP}},
			&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.BigEndian.AppendUint16(nil, tunnelUDPPort)},
			&expr.Notrack{})
	}
}

// addDeviceRules drops the packets from and to devices.
func addDeviceRules(batch *nftables.Conn, table *nftables.Table, chains []filterChain, devices []string) error {
	elements := make([]nftables.SetElement, len(devices))
	for index, device := range devices {
		elements[index].Key = make([]byte, unix.IFNAMSIZ)
		copy(elements[index].Key, device)
	}
	set := &nftables.Set{Table: table, Name: deviceSetName, KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian}
	err := batch.AddSet(set, nil)
	const elementsPerMessage = 1000 // A netlink attribute holds 64 KiB.
	for chunk := range slices.Chunk(elements, elementsPerMessage) {
		err = errors.Join(err, batch.SetAddElements(set, chunk))
	}
	for _, chain := range chains {
		addRule(batch, table, chain, nftables.ChainPriorityRef(devicePriority),
			&expr.Meta{Key: chain.device, Register: 1},
			&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID},
			&expr.Verdict{Kind: expr.VerdictDrop})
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
