package protocol

// FlowPageBytes is the size at which a page of flows ends.
const FlowPageBytes = 512 << 10

// CountPageFlows returns how many of the first flows form one page.
func CountPageFlows(flows []string) (count int) {
	const fieldOverheadBytes = 3
	for byteCount := 0; count < len(flows) && byteCount < FlowPageBytes; count++ {
		byteCount += len(flows[count]) + fieldOverheadBytes
	}
	return count
}
