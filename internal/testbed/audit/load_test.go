package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
)

const (
	attemptTimeout = 4 * time.Second
	tunnelFormat   = "192.0.2.%d"
	firstTunnel    = 10
	deletionOdds   = 6
)

func (r *run) parseOperation(format string, arguments ...any) *holdfastv1.Operation {
	operation := &holdfastv1.Operation{}
	if err := protojson.Unmarshal(fmt.Appendf(nil, `{"put": {`+format+`}}`, arguments...), operation); err != nil {
		r.t.Errorf("parse %s: %v", format, err)
	}
	return operation
}

// createIntent registers the hypervisors, and creates every network and port.
func (r *run) createIntent() {
	var operations []*holdfastv1.Operation
	for index := range hypervisorCount {
		operations = append(operations, r.parseOperation(`"hypervisor": {"id": "hv-%d", "tunnel_ip": "`+tunnelFormat+`"}`, index, firstTunnel+index))
	}
	for _, n := range networks {
		operations = append(operations,
			r.parseOperation(`"network": {"id": %[1]q, "tenant": %[1]q, "cidrs": ["10.0.0.0/16"]}`, n.name),
			r.parseOperation(`"security_group": {"id": %[1]q, "tenant": %[1]q}`, n.name),
			r.parseOperation(`"security_rule": {"id": %[1]q, "security_group": %[1]q, "direction": "ingress", "protocol": "any", "remote_group": %[1]q}`, n.name))
	}
	_, err := r.client.Apply(r.ctx, client.NewApplyRequest(operations...))
	require.NoError(r.t, err)
	for index, n := range networks {
		for r.submitWrite(viaClient, r.drawWrite(index, n.portCount)) != acknowledged {
			require.NoError(r.t, r.ctx.Err())
		}
	}
}

// drawWrite gives portCount consecutive ports a new MAC and a random hypervisor.
func (r *run) drawWrite(networkIndex, portCount int) *write {
	w := &write{sequence: int(r.writeCount.Add(1))}
	random, n := rand.New(rand.NewPCG(r.seed, uint64(w.sequence))), networks[networkIndex]
	first := random.IntN(n.portCount)
	for offset := range portCount {
		index := (first + offset) % n.portCount
		mac := net.HardwareAddr{2, byte(w.sequence >> 16), byte(w.sequence >> 8), byte(w.sequence), byte(index >> 8), byte(index)}
		w.bindings = append(w.bindings, binding{networkIndex*portStride + index, n.hypervisors[random.IntN(len(n.hypervisors))], mac.String()})
	}
	return w
}

// drawWriteOrDeletion is drawWrite, except that it deletes each port with a probability of one in deletionOdds. Such a port may not exist.
func (r *run) drawWriteOrDeletion(networkIndex, portCount int) *write {
	w := r.drawWrite(networkIndex, portCount)
	random := rand.New(rand.NewPCG(^r.seed, uint64(w.sequence)))
	for index, b := range w.bindings {
		if random.IntN(deletionOdds) == 0 {
			w.bindings[index] = binding{port: b.port}
		}
	}
	return w
}

func (r *run) buildRequest(w *write) *holdfastv1.ApplyRequest {
	// Most markers are in the write's own tenant. The others make a transaction span two.
	tenant := networks[w.bindings[0].port/portStride].name
	if w.sequence%4 == 0 {
		tenant = networks[w.sequence/4%idleNetwork].name
	}
	operations := []*holdfastv1.Operation{r.parseOperation(`"network": {"id": "marker-%d", "tenant": %q, "cidrs": ["10.1.0.0/24"]}`, w.sequence, tenant)}
	for _, b := range w.bindings {
		if !b.isPresent() {
			operations = append(operations, &holdfastv1.Operation{Action: &holdfastv1.Operation_Delete{Delete: &holdfastv1.ResourceReference{Kind: "port", Id: fmt.Sprint("port-", b.port)}}})
			continue
		}
		index := b.port % portStride
		operations = append(operations, r.parseOperation(
			`"port": {"id": "port-%d", "network": %[2]q, "security_groups": [%[2]q], "mac": %q, "ips": ["10.0.%d.%d"], "hypervisor": "hv-%d"}`,
			b.port, networks[b.port/portStride].name, b.mac, index/200, index%200+1, b.hypervisor))
	}
	return client.NewApplyRequest(operations...)
}

// classifyError follows "Outcomes of Apply" in docs/api.md.
func classifyError(err error) outcome {
	var connectError *connect.Error
	var networkError *net.OpError
	switch {
	case err == nil:
		return acknowledged
	case errors.Is(err, client.ErrOutcomeUnknown):
		return unknown
	case errors.Is(err, client.ErrRefused):
		return refused
	case errors.As(err, &networkError) && networkError.Op == "dial":
		return unsent
	case !errors.As(err, &connectError):
		return unknown
	}
	switch connectError.Code() {
	case connect.CodeInvalidArgument, connect.CodeFailedPrecondition, connect.CodeResourceExhausted, connect.CodeOutOfRange:
		return rejected
	case connect.CodeUnavailable:
		if slices.ContainsFunc(connectError.Details(), func(detail *connect.ErrorDetail) bool { return detail.Type() == "holdfast.v1.Refused" }) {
			return refused
		}
	}
	return unknown
}

func (r *run) sendAttempt(target int, request *holdfastv1.ApplyRequest) call {
	r.gate.RLock()
	defer r.gate.RUnlock()
	ctx, cancel := context.WithTimeout(r.ctx, attemptTimeout)
	defer cancel()
	attempt := call{target: target, sent: r.getTime()}
	var err error
	if target == viaClient {
		attempt.version, err = r.client.Apply(ctx, request)
	} else {
		var response *connect.Response[holdfastv1.ApplyResponse]
		response, err = r.directClients[target].Apply(ctx, connect.NewRequest(request))
		if err == nil {
			attempt.version = response.Msg.GetVersion()
		}
	}
	attempt.returned, attempt.outcome = r.getTime(), classifyError(err)
	if err != nil {
		attempt.message = err.Error()
	}
	return attempt
}

// submitWrite abandons w if its first attempt is refused, and repeats it after an unknown outcome.
func (r *run) submitWrite(target int, w *write) outcome {
	request := r.buildRequest(w)
	attempt := r.sendAttempt(target, request)
	w.attempts = []call{attempt}
	for w.attempts[0].outcome == unknown && attempt.outcome != acknowledged && attempt.outcome != rejected && r.ctx.Err() == nil {
		time.Sleep(300 * time.Millisecond)
		attempt = r.sendAttempt(viaClient, request)
		w.attempts = append(w.attempts, attempt)
	}
	if w.attempts[0].outcome == unknown && attempt.outcome != acknowledged && attempt.outcome != rejected {
		w.attempts[len(w.attempts)-1].outcome = unknown
	}
	if attempt.outcome == acknowledged && w.sequence%10 == 0 {
		r.waitForSwitches(w, attempt.version)
	}
	if attempt.outcome == acknowledged && w.sequence%10 == 2 {
		r.readStatus(w, attempt.version)
	}
	if attempt.outcome == acknowledged && w.sequence%10 == 1 {
		time.Sleep(time.Duration(w.sequence%7) * 300 * time.Millisecond)
		repeat := r.sendAttempt(w.sequence/10%len(r.directClients), request)
		w.repeat = &repeat
	}
	r.updateRecord(func() { r.record.writes = append(r.record.writes, w) })
	return attempt.outcome
}

func (r *run) waitForSwitches(w *write, version uint64) {
	r.gate.RLock()
	defer r.gate.RUnlock()
	ctx, cancel := context.WithTimeout(r.ctx, attemptTimeout)
	defer cancel()
	response, err := r.client.Intent().WaitForVersion(ctx, connect.NewRequest(&holdfastv1.WaitForVersionRequest{Version: version, TimeoutMs: 3000}))
	if err == nil && response.Msg.GetReached() {
		w.waitReturned = r.getTime()
		r.requestPolls()
	}
}

func (r *run) requestPolls() {
	for _, group := range r.agentGroups {
		select {
		case group.pollRequests <- struct{}{}:
		default:
		}
	}
}

func parsePort(port *holdfastv1.Port) (b binding, err error) {
	b.mac = port.GetMac()
	_, err = fmt.Sscanf(port.GetId()+" "+port.GetHypervisor(), "port-%d hv-%d", &b.port, &b.hypervisor)
	return b, err
}

func (r *run) readPort(target, port int) {
	r.gate.RLock()
	defer r.gate.RUnlock()
	ctx, cancel := context.WithTimeout(r.ctx, attemptTimeout)
	defer cancel()
	sent := r.getTime()
	response, err := r.directClients[target].Get(ctx, connect.NewRequest(&holdfastv1.GetRequest{Kind: "port", Id: fmt.Sprintf("port-%d", port)}))
	result := read{call{target: target, sent: sent, returned: r.getTime()}, binding{port: port}}
	if err == nil {
		result.version = response.Msg.GetVersion()
		result.value, _ = parsePort(response.Msg.GetResource().GetPort()) // A malformed port differs from the model.
	}
	if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
		r.updateRecord(func() { r.record.reads = append(r.record.reads, result) })
	}
}

// startLoad runs open loops until ctx ends.
func (r *run) startLoad(ctx context.Context) {
	startLoop := func(period time.Duration, send func(tick int)) {
		r.calls.Go(func() {
			ticker := time.NewTicker(period)
			defer ticker.Stop()
			for tick := 0; ctx.Err() == nil; tick++ {
				if r.gate.TryRLock() {
					r.gate.RUnlock()
					r.calls.Go(func() { send(tick) })
				}
				select {
				case <-ticker.C:
				case <-ctx.Done():
				}
			}
		})
	}
	// Index 2 has three ports, so its writes contend most.
	networkIndexes := []int{0, 1, 0, 2, 0, 1, bulkNetwork}
	startLoop(time.Second/time.Duration(*writeRate), func(tick int) { r.submitWrite(viaClient, r.drawWriteOrDeletion(networkIndexes[tick%7], 1+tick%2)) })
	startLoop(2*time.Second, func(int) {
		if !r.skipsLargeTransactions.Load() {
			r.submitWrite(viaClient, r.drawWriteOrDeletion(bulkNetwork, networks[bulkNetwork].portCount))
		}
	})
	startLoop(200*time.Millisecond, r.listAcrossControllers)
	startLoop(200*time.Millisecond, r.resumeWatch)
	for target := range r.directClients {
		startLoop(100*time.Millisecond, func(tick int) { r.submitWrite(target, r.drawWriteOrDeletion(networkIndexes[tick%7], 1)) })
		startLoop(50*time.Millisecond, func(tick int) { r.readPort(target, networkIndexes[tick%7]*portStride+tick%3) })
	}
}

// readFinalIntent leaves the record without a final intent if a List fails.
func (r *run) readFinalIntent(ctx context.Context) error {
	markers, ports := map[int]uint64{}, map[int]binding{}
	request := &holdfastv1.ListRequest{PageSize: 5000}
	for {
		page, err := r.client.Intent().List(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		for _, resource := range page.Msg.GetResources() {
			var sequence int
			if _, err := fmt.Sscanf(resource.GetNetwork().GetId(), "marker-%d", &sequence); err == nil {
				markers[sequence] = resource.GetVersion()
			}
			if port, err := parsePort(resource.GetPort()); err == nil {
				ports[port.port] = port
			}
		}
		request.PageToken = page.Msg.GetNextPageToken()
		if request.PageToken == "" {
			r.record.finalMarkers, r.record.finalPorts = markers, ports
			return nil
		}
	}
}
