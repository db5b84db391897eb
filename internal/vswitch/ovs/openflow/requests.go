package openflow

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	multipartHeaderLength = 8
	multipartMore         = 1
	// aggregateLength covers the counts of packets, bytes and flows.
	aggregateLength = 20

	multipartFlow        = 1
	multipartAggregate   = 2
	multipartTable       = 3
	multipartFlowMonitor = 16

	allTables      = 0xff
	anyPortOrGroup = 0xffffffff
	noBuffer       = 0xffffffff

	commandAdd          = 0
	commandDelete       = 3
	commandDeleteStrict = 4

	bundleCommit        = 4
	bundleDiscard       = 6
	bundleAtomicOrdered = 3

	roleNoChange = 0
	roleMaster   = 2
)

var errTruncated = errors.New("truncated OpenFlow reply")

// Flow is a flow in wire format. Table, Priority and Match identify it.
type Flow struct {
	Table    uint8
	Priority uint16
	// Match holds OXM fields. The switch may report them in another order.
	Match []byte

	Cookie                   uint64
	IdleTimeout, HardTimeout uint16
	Instructions             []byte

	// SelectsByCookie makes a deletion remove every flow of Table that has Cookie.
	SelectsByCookie bool
}

// FlowError reports the flow that made the switch reject a bundle.
type FlowError struct {
	Flow  Flow
	Cause *Error
}

func (e *FlowError) Error() string {
	return fmt.Sprintf("the switch rejected flow %q: %s", e.Flow, e.Cause)
}

func (e *FlowError) Unwrap() error { return e.Cause }

// ClaimMaster takes the master role, which demotes any other master. The
// switch refuses a generation below the highest that it has seen.
func (c *Connection) ClaimMaster(generation uint64) error {
	// Set first, so that a demotion that follows the reply is not overwritten.
	c.isMaster.Store(true)
	_, err := c.requestRole(roleMaster, generation)
	if err != nil {
		c.isMaster.Store(false)
	}
	return err
}

// IsMaster reports whether the last ClaimMaster succeeded and no demotion has arrived since.
func (c *Connection) IsMaster() bool { return c.isMaster.Load() }

// GetGeneration returns the highest generation claimed since ovs-vswitchd started.
func (c *Connection) GetGeneration() (generation uint64, isDefined bool, err error) {
	generation, err = c.requestRole(roleNoChange, 0)
	return generation, generation != math.MaxUint64, err
}

func (c *Connection) requestRole(role uint32, generation uint64) (uint64, error) {
	replies, err := c.call(typeRoleRequest, wire.AppendUint64(wire.AppendUint64(nil, uint64(role)<<32), generation))
	if err != nil {
		return 0, err
	}
	if len(replies[0]) < 16 {
		return 0, errTruncated
	}
	return wire.Uint64(replies[0][8:]), nil
}

// StageBundle sends deletes, then puts, as a bundle for CommitBundle. If the
// switch rejects a flow, StageBundle discards the bundle and returns a
// *FlowError, because Open vSwitch would commit the remaining flows.
func (c *Connection) StageBundle(deletes, puts []Flow) error {
	c.bundleID++
	request := c.newExchange()
	flows := slices.Concat(deletes, puts)
	var flowMod, body []byte
	for index, flow := range flows {
		command := uint8(commandAdd)
		if index < len(deletes) && flow.SelectsByCookie {
			command, flow = commandDelete, Flow{Table: flow.Table, Cookie: flow.Cookie, SelectsByCookie: true}
		} else if index < len(deletes) {
			command, flow = commandDeleteStrict, Flow{Table: flow.Table, Priority: flow.Priority, Match: flow.Match}
		}
		flowMod = appendFlowMod(flowMod[:0], command, flow)
		body = appendHeader(c.appendBundleHeader(body[:0], 0), typeFlowMod, len(flowMod), request.getNextXID())
		body = append(body, flowMod...)
		request.add(typeBundleAdd, body)
	}
	request.add(typeBarrierRequest, nil)
	_, err := c.runExchange(request)
	if rejection, ok := errors.AsType[*Error](err); ok && rejection.index < uint32(len(flows)) {
		c.DiscardBundle()
		return &FlowError{flows[rejection.index], rejection}
	}
	return err
}

// CommitBundle applies the staged bundle atomically. After an *Error nothing
// was applied; after any other error the outcome is unknown.
func (c *Connection) CommitBundle() error {
	_, err := c.call(typeBundleControl, c.appendBundleHeader(nil, bundleCommit))
	return err
}

// DiscardBundle releases the staged bundle. A failure is harmless: its ID is not used again.
func (c *Connection) DiscardBundle() {
	_, _ = c.call(typeBundleControl, c.appendBundleHeader(nil, bundleDiscard))
}

func (c *Connection) appendBundleHeader(buffer []byte, controlType uint16) []byte {
	return wire.AppendUint16(wire.AppendUint16(wire.AppendUint32(buffer, c.bundleID), controlType), bundleAtomicOrdered)
}

func appendFlowMod(buffer []byte, command uint8, flow Flow) []byte {
	var cookieMask uint64
	if flow.SelectsByCookie {
		cookieMask = math.MaxUint64
	}
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, flow.Cookie), cookieMask)
	buffer = append(buffer, flow.Table, command)
	buffer = wire.AppendUint16(buffer, flow.IdleTimeout)
	buffer = wire.AppendUint16(buffer, flow.HardTimeout)
	buffer = wire.AppendUint16(buffer, flow.Priority)
	buffer = wire.AppendUint32(buffer, noBuffer)
	buffer = appendAnyOutput(buffer)
	buffer = wire.AppendUint32(buffer, 0) // Flags and importance.
	return append(appendMatch(buffer, flow.Match), flow.Instructions...)
}

func appendAnyOutput(buffer []byte) []byte {
	return wire.AppendUint32(wire.AppendUint32(buffer, anyPortOrGroup), anyPortOrGroup)
}

func appendMatch(buffer, fields []byte) []byte {
	const matchTypeOXM = 1
	length := 4 + len(fields)
	buffer = append(wire.AppendUint16(wire.AppendUint16(buffer, matchTypeOXM), uint16(length)), fields...)
	return append(buffer, make([]byte, getPaddedLength(length)-length)...)
}

func getPaddedLength(length int) int { return (length + 7) &^ 7 }

func newMultipartHeader(multipartType uint16) []byte {
	return wire.AppendUint64(nil, uint64(multipartType)<<48)
}

func newFlowQuery(multipartType uint16, cookie, cookieMask uint64) []byte {
	return newFilteredQuery(multipartType, Flow{Table: allTables, Cookie: cookie}, cookieMask)
}

func newFilteredQuery(multipartType uint16, filter Flow, cookieMask uint64) []byte {
	body := appendAnyOutput(append(newMultipartHeader(multipartType), filter.Table, 0, 0, 0))
	body = wire.AppendUint32(body, 0) // Padding.
	return appendMatch(wire.AppendUint64(wire.AppendUint64(body, filter.Cookie), cookieMask), filter.Match)
}

// CountPackets returns, for each of filters, the packets of the flows with its table, at least its match, and its cookie
// unless that is 0. Open vSwitch visits every flow with that cookie, or else every flow of the table that has those match fields.
func (c *Connection) CountPackets(filters []Flow) ([]uint64, error) {
	request := c.newExchange()
	request.keepsAllReplies = true
	for _, filter := range filters {
		var cookieMask uint64
		if filter.Cookie != 0 {
			cookieMask = math.MaxUint64
		}
		request.add(typeMultipartRequest, newFilteredQuery(multipartAggregate, filter, cookieMask))
	}
	replies, err := c.runExchange(request)
	if err != nil {
		return nil, err
	}
	if len(replies) != len(filters) || slices.ContainsFunc(replies, func(reply []byte) bool { return len(reply) < aggregateLength }) {
		return nil, errTruncated
	}
	counts := make([]uint64, len(replies))
	for index, reply := range replies {
		counts[index] = wire.Uint64(reply)
	}
	return counts, nil
}

// CountFlows returns the number of flows in all tables, without the learned ones and those with MissCookie.
func (c *Connection) CountFlows() (uint64, error) {
	learned, err := c.ListLearned()
	if err != nil {
		return 0, err
	}
	holders, err := c.DumpFlows(holderCookie, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	missCount, err := c.CountMissFlows()
	if err != nil {
		return 0, err
	}
	// An aggregate request would visit every flow, on the thread that forwards for the userspace datapath.
	const tableStatisticsLength, activeCountOffset = 24, 4
	replies, err := c.call(typeMultipartRequest, newMultipartHeader(multipartTable))
	var flowCount uint64
	for _, body := range replies {
		for ; len(body) >= tableStatisticsLength; body = body[tableStatisticsLength:] {
			flowCount += uint64(wire.Uint32(body[activeCountOffset:]))
		}
	}
	return flowCount - min(flowCount, uint64(len(learned)+len(holders))+missCount), err
}

// DumpFlows returns the flows whose cookie equals cookie in the bits of cookieMask.
func (c *Connection) DumpFlows(cookie, cookieMask uint64) ([]Flow, error) {
	return c.dumpFlows(newFlowQuery(multipartFlow, cookie, cookieMask))
}

// DumpTable returns the flows of one table.
func (c *Connection) DumpTable(table uint8) ([]Flow, error) {
	return c.dumpFlows(newFilteredQuery(multipartFlow, Flow{Table: table}, 0))
}

func (c *Connection) dumpFlows(query []byte) ([]Flow, error) {
	replies, err := c.call(typeMultipartRequest, query)
	if err != nil {
		return nil, err
	}
	var flows []Flow
	for _, body := range replies {
		flows, err = appendFlowStatistics(flows, body)
		if err != nil {
			return nil, err
		}
	}
	return flows, nil
}

// appendFlowStatistics parses a sequence of struct ofp_flow_stats.
func appendFlowStatistics(flows []Flow, body []byte) ([]Flow, error) {
	const matchOffset = 48
	for len(body) > 0 {
		if len(body) < matchOffset+8 {
			return nil, errTruncated
		}
		length, matchLength := int(wire.Uint16(body)), int(wire.Uint16(body[matchOffset+2:]))
		instructionOffset := matchOffset + getPaddedLength(matchLength)
		if matchLength < 4 || length < instructionOffset || length > len(body) {
			return nil, errTruncated
		}
		match := body[matchOffset+4 : matchOffset+matchLength]
		flows = append(flows, Flow{
			Table: body[2], Priority: wire.Uint16(body[12:]), Match: match, Cookie: wire.Uint64(body[24:]),
			IdleTimeout: wire.Uint16(body[14:]), HardTimeout: wire.Uint16(body[16:]), Instructions: body[instructionOffset:length],
		})
		body = body[length:]
	}
	return flows, nil
}

func newMonitorRequest() []byte {
	const monitorID, addRemoveModify, commandAddMonitor = 1, 2 | 4 | 8, 0
	body := appendAnyOutput(wire.AppendUint32(newMultipartHeader(multipartFlowMonitor), monitorID))
	return appendMatch(append(wire.AppendUint16(body, addRemoveModify), allTables, commandAddMonitor), nil)
}

// hasOtherWriter inspects flow monitor updates. The switch abbreviates those that this connection
// caused; a pause, too, means that updates may be missing. Learned flows count only for hasAnyWriter.
func hasOtherWriter(updates []byte) (hasTableWriter, hasAnyWriter bool) {
	const eventAbbreviated, abbreviatedLength, cookieOffset = 4, 8, 16
	for len(updates) >= abbreviatedLength {
		length, event := min(len(updates), max(abbreviatedLength, int(wire.Uint16(updates)))), wire.Uint16(updates[2:])
		isLearned := event < eventAbbreviated && length >= cookieOffset+8 && Flow{Table: updates[4], Cookie: wire.Uint64(updates[cookieOffset:])}.IsLearned()
		if event != eventAbbreviated && !isLearned {
			return true, true
		}
		updates, hasAnyWriter = updates[length:], hasAnyWriter || isLearned
	}
	return false, hasAnyWriter
}
