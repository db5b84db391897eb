package responder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

func TestDomainHostsIncludeTheCandidatesOfTheOwnRoutersGateway(t *testing.T) {
	const candidateIP, formerIP, foreignIP entry.IP = 0xc0000203, 0xc0000204, 0xc0000205
	f := newFixture()
	f.addRecord(entry.PartitionRouter, entry.GatewayCandidate{TunnelIP: candidateIP}.Encode())
	f.addRecord(entry.PartitionRouter, entry.GatewayCandidate{Index: 1, TunnelIP: formerIP, IsFormer: true}.Encode())
	f.addRecord(entry.PartitionRouter, entry.RouterInterface{Network: 1, MAC: routerMAC}.Encode())
	f.records = append(f.records, entry.Record{Partition: entry.NewPartitionID(entry.PartitionRouter, 2), Entry: entry.GatewayCandidate{TunnelIP: foreignIP}.Encode()})
	require.ElementsMatch(t, []entry.IP{localTunnelIP, remoteTunnelIP, candidateIP}, f.listDomainHosts(1))
}
