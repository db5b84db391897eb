package ovs

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// hostFilter separates the host's network stack from the interfaces of a
// userspace bridge. ovs-vswitchd reads them through packet sockets, which get a
// copy of each packet before the nftables hooks, so the stack would get it too.
//
// The tables match names, which covers a device that is created anew, and
// outlive the agent. The methods must run in the namespace of ovs-vswitchd.
type hostFilter struct {
	tableName string
	// devices is the content of the tables when the ruleset had generation, which is 0 if unknown.
	devices    []string
	generation uint32
}

// filterChain drops the packets whose input or output device is in the set.
type filterChain struct {
	name   string
	hook   *nftables.ChainHook
	device expr.MetaKey
}

var filterChains = map[nftables.TableFamily][]filterChain{
	nftables.TableFamilyINet: {
		{"prerouting", nftables.ChainHookPrerouting, expr.MetaKeyIIFNAME},
		{"postrouting", nftables.ChainHookPostrouting, expr.MetaKeyOIFNAME},
	},
	nftables.TableFamilyARP: {
		{"input", nftables.ChainHookRef(0), expr.MetaKeyIIFNAME},  // NF_ARP_IN.
		{"output", nftables.ChainHookRef(1), expr.MetaKeyOIFNAME}, // NF_ARP_OUT.
	},
}

// filterPriority precedes reassembly and conntrack, so that a guest cannot fill their tables either.
const filterPriority = -500

// setDevices replaces the tables atomically, unless neither devices nor any part of the ruleset has changed.
func (f *hostFilter) setDevices(devices []string) error {
	generation, err := getRulesetGeneration()
	if err != nil || generation == f.generation && slices.Equal(devices, f.devices) {
		return err
	}
	elements := make([]nftables.SetElement, len(devices))
	for index, device := range devices {
		elements[index].Key = make([]byte, unix.IFNAMSIZ)
		copy(elements[index].Key, device)
	}
	var batch nftables.Conn
	for family, chains := range filterChains {
		table := &nftables.Table{Name: f.tableName, Family: family}
		batch.DelTable(batch.AddTable(table)) // The deletion of an absent table would fail the batch.
		batch.AddTable(table)
		set := &nftables.Set{Table: table, Name: "interfaces", KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian}
		err = errors.Join(err, batch.AddSet(set, nil))
		const elementsPerMessage = 1000 // A netlink attribute holds 64 KiB.
		for chunk := range slices.Chunk(elements, elementsPerMessage) {
			err = errors.Join(err, batch.SetAddElements(set, chunk))
		}
		for _, chain := range chains {
			batch.AddRule(&nftables.Rule{
				Table: table,
				Chain: batch.AddChain(&nftables.Chain{Table: table, Name: chain.name, Type: nftables.ChainTypeFilter,
					Hooknum: chain.hook, Priority: nftables.ChainPriorityRef(filterPriority)}),
				Exprs: []expr.Any{
					&expr.Meta{Key: chain.device, Register: 1},
					&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID},
					&expr.Verdict{Kind: expr.VerdictDrop},
				},
			})
		}
	}
	if err == nil {
		err = batch.Flush()
	}
	if err == nil {
		// If another writer came in between, the generation is higher and the next call writes again.
		f.devices, f.generation = devices, generation+1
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
