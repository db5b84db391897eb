package conntrack

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestDumpIsParsedWithAndWithoutLabels(t *testing.T) {
	const output = `udp,orig=(src=10.0.0.1,dst=10.0.0.2,sport=5000,dport=53),reply=(src=10.0.0.2,dst=10.0.0.1,sport=53,dport=5000),zone=7
icmp,orig=(src=10.0.0.1,dst=10.0.0.2,id=1,type=8,code=0),reply=(src=10.0.0.2,dst=10.0.0.1,id=1,type=0,code=0),zone=7,mark=3
tcp,orig=(src=fd00::1,dst=fd00::2,sport=1,dport=2),reply=(src=fd00::2,dst=fd00::1,sport=2,dport=1),zone=7,mark=9,labels=0x10000000000000000000000000000,protoinfo=(state=ESTABLISHED)
tcp,orig=(src=10.0.0.1,dst=10.0.0.2,sport=3,dport=4),reply=(src=10.0.0.2,dst=10.0.0.1,sport=4,dport=3),zone=7,mark=9,labels=0x10000000000000000000000000000,protoinfo=(state=TIME_WAIT)
`
	require.Equal(t, []vswitch.TrackedConnection{
		{Connection: vswitch.Connection{Protocol: 17, Source: netip.MustParseAddrPort("10.0.0.1:5000"), Destination: netip.MustParseAddrPort("10.0.0.2:53")}},
		{Connection: vswitch.Connection{Protocol: 6, Source: netip.MustParseAddrPort("[fd00::1]:1"), Destination: netip.MustParseAddrPort("[fd00::2]:2"), Mark: 9}},
	}, ParseDump(output))
	require.Equal(t, []string{"10.0.0.1 10.0.0.2 3 4", "fd00::1 fd00::2 1 2"}, ParseTCPTuples(output))
}
