package responder

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFragmentsFitAndReassemble(t *testing.T) {
	const moreFragments, firstOffset = 0x2000, 100
	// "Record route" stays in the first fragment, and "router alert" is copied.
	options, laterOptions := []byte{7, 7, 4, 0, 0, 0, 0, 1, 0x94, 4, 0, 0}, []byte{1, 1, 1, 1, 1, 1, 1, 1, 0x94, 4, 0, 0}
	headerLength := minIPHeaderLength + len(options)
	for _, flags := range []uint16{0, moreFragments} {
		for _, mtu := range []int{576, 1300, 1451} {
			for length := mtu + 1; length < 9000; length += 97 {
				datagram := slices.Concat(make([]byte, minIPHeaderLength), options, make([]byte, length-headerLength))
				datagram[0] = 0x40 | byte(headerLength/4)
				binary.BigEndian.PutUint16(datagram[ipFragmentOffset:], flags|firstOffset)
				_, _ = rand.Read(datagram[headerLength:])
				var payload []byte
				fragments := splitDatagram(datagram, mtu)
				for index, fragment := range fragments {
					expectedFlags, expectedOptions := uint16(moreFragments), laterOptions
					if index == 0 {
						expectedOptions = options
					} else if index == len(fragments)-1 {
						expectedFlags = flags
					}
					require.LessOrEqual(t, len(fragment), mtu)
					require.EqualValues(t, len(fragment), binary.BigEndian.Uint16(fragment[ipLengthOffset:]))
					require.Equal(t, expectedFlags|uint16(firstOffset+len(payload)/8), binary.BigEndian.Uint16(fragment[ipFragmentOffset:]))
					require.Equal(t, expectedOptions, fragment[minIPHeaderLength:headerLength])
					payload = append(payload, fragment[headerLength:]...)
				}
				require.Equal(t, datagram[headerLength:], payload)
			}
		}
	}
}
