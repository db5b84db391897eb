package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// Options selects a generated workload. Equal options give equal workloads.
type Options struct {
	Profile Profile
	Seed    uint64
	// Rate is the number of changes per second. 0 means Profile.Rate.
	Rate     int
	Duration time.Duration
	// Fairness adds 10,000 ports to the profile, and the Bulk changes of BulkLoad.
	Fairness bool
	BulkLoad BulkLoad
	// BulkPortCount defaults to 10,000 for BulkChurn and to 20,000 for BulkLaunch, and BulkRate to 1,000 changes per second.
	BulkPortCount, BulkRate int
	// Services gives some tenants the fields of feature version 3, and in a Region those of version 5. It changes no draw.
	Services bool
	// ZoneLoss, unless empty, is the time in which the hypervisors of IsInLostZone get no port, and lose 40% of theirs.
	ZoneLoss Period
}

// hotRanks are the positions, by descending size, of the tenants that receive
// hotShare of the changes. Other changes fall on tenants in proportion to size.
// The ranks are fixed because a draw would make the fan-out depend on the seed.
var hotRanks = []int{20, 40, 80, 160, 320, 640}

const (
	hotShare = 0.12
	// minHotSize keeps a hot tenant of a small profile from being a single ordering key.
	minHotSize = 10
)

// The cumulative percentages of the change mix. The rest are route changes.
const (
	createOrDeletePercent = 45
	migrationPercent      = createOrDeletePercent + 25
	membershipPercent     = migrationPercent + 15
	rulePercent           = membershipPercent + 10
)

type generator struct {
	random          *rand.Rand
	hypervisorCount int
	tenants         []tenant
	largeTenants    []*tenant
	zoneLoss        Period
	// now is the offset of the change that is being generated, or -1.
	now time.Duration
	// cumulativeWeights[i]/totalWeight is the fraction of changes that fall on tenants[:i+1].
	cumulativeWeights []float64
	totalWeight       float64
	position          float64
	lastSerial        uint32
	gatewayCount      int
}

// Generate returns the initial intent and Rate × Duration evenly spaced changes, and those that a Region or a ZoneLoss adds.
//
// Each change is valid provided that changes with the same OrderingKey are
// applied in order. A tenant grows by at most one port, one rule and one group
// member, so the shape of the load does not drift with the length of the run.
func Generate(options Options) *Workload {
	return newGenerator(options.Profile, options.Seed).generateWorkload(options)
}

// NewEndlessLoad returns the initial intent of profile, and a function that generates the next of its changes. Its hot
// tenants have no hot port: the changes of one port are sequential, so that port's round trip would limit a high rate.
func NewEndlessLoad(profile Profile, seed uint64) (initial []*holdfastv1.Operation, generateChange func() (operation *holdfastv1.Operation, orderingKey string)) {
	g := newGenerator(profile, seed)
	for index := range g.tenants {
		g.tenants[index].hot = false
	}
	return g.generateWorkload(Options{Profile: profile}).Initial, g.generateChange
}

func (g *generator) generateWorkload(options Options) *Workload {
	result := &Workload{}
	for index := range g.hypervisorCount {
		result.Initial = append(result.Initial, newHypervisorPut(index))
	}
	if options.Services {
		result.Initial = append(result.Initial, newProviderPut(options.Profile.IsRegion()))
	}
	for index := range g.tenants {
		g.tenants[index].hasServices = options.Services && index%serviceTenantInterval == serviceTenantInterval-1
		if options.Services && options.Profile.IsRegion() {
			g.tenants[index].isDualStack = index%dualStackInterval == dualStackInterval-1
			g.addGateway(&g.tenants[index])
		}
		result.Initial = g.tenants[index].appendInitial(result.Initial)
		result.Initial = g.tenants[index].appendServices(result.Initial, index, g.hypervisorCount)
	}
	rate := cmp.Or(options.Rate, options.Profile.Rate)
	streams := []stream{{
		getOffset: func(number int) time.Duration { return computeOffset(number, rate) },
		generate:  func(time.Duration) (*holdfastv1.Operation, string) { return g.generateChange() },
	}}
	if region := options.Profile.Region; options.Profile.IsRegion() {
		burstRate := max(rate, region.BurstRate-region.LargeRate)
		streams[0].getOffset = func(number int) time.Duration { return computeBurstOffset(number, rate, burstRate) }
		streams = append(streams, g.addRegion(result, options))
	}
	if g.zoneLoss = options.ZoneLoss; g.zoneLoss != (Period{}) {
		streams = append(streams, g.addEvacuation(result))
	}
	result.Changes = g.mergeStreams(streams, computeOffset(int(math.Round(options.Duration.Seconds()*float64(rate))), rate))
	g.now = -1
	if options.Fairness && options.BulkLoad.IsSizable() {
		g.addLargeTenant(result, options)
	} else if options.Fairness {
		g.addBulkLoad(result, options, rate)
	}
	return result
}

func newGenerator(profile Profile, seed uint64) *generator {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0)), hypervisorCount: profile.Hypervisors, now: -1}
	g.position = g.random.Float64()
	// A larger profile has more tenants of the same sizes: copies of nalora's, and then the remainder.
	for portsLeft, networksLeft := profile.Ports, profile.Networks; portsLeft > 0; {
		portCount, networkCount := min(portsLeft, naloraProfile.Ports), min(networksLeft, naloraProfile.Networks)
		g.addTenants(portCount, networkCount)
		portsLeft, networksLeft = portsLeft-portCount, networksLeft-networkCount
	}
	return g
}

func (g *generator) addTenants(portCount, networkCount int) {
	sizes := computeDomainSizes(portCount)
	networkCounts := apportionNetworks(sizes, networkCount)
	for rank, size := range sizes {
		created := g.newTenant("t"+strconv.Itoa(len(g.tenants)), size, networkCounts[rank])
		g.totalWeight += (1 - hotShare) * float64(size)
		created.hot = size >= minHotSize && slices.Contains(hotRanks, rank)
		if created.hot {
			g.totalWeight += hotShare * float64(portCount) / float64(len(hotRanks))
		}
		g.tenants, g.cumulativeWeights = append(g.tenants, created), append(g.cumulativeWeights, g.totalWeight)
	}
}

func (g *generator) newTenant(id string, size, networkCount int) tenant {
	created := tenant{id: id, networkCount: networkCount, ports: make([]port, size+1), absentPortIndex: size, adminIndex: noIndex}
	for index := range size {
		created.ports[index] = g.newPort()
	}
	return created
}

func (g *generator) newPort() port {
	g.lastSerial++
	return port{g.lastSerial, g.redirectHypervisor(g.random.Int32N(int32(g.hypervisorCount)))}
}

// selectTenant steps through the weights by the golden ratio. Unlike random
// draws, that gives the largest tenants their exact share even in a short run,
// and they decide the mean and p99 fan-out.
func (g *generator) selectTenant() *tenant {
	_, g.position = math.Modf(g.position + math.Phi)
	return &g.tenants[sort.SearchFloat64s(g.cumulativeWeights, g.position*g.totalWeight)]
}

// selectPort returns the index of an existing port. Port 0 of a hot tenant is hot too.
func (g *generator) selectPort(t *tenant) int {
	const hotPortShare = 0.15
	for {
		index := g.random.IntN(len(t.ports))
		if t.hot && g.random.Float64() < hotPortShare {
			index = 0
		}
		if index != t.absentPortIndex {
			return index
		}
	}
}

func (g *generator) generateChange() (operation *holdfastv1.Operation, orderingKey string) {
	t := g.selectTenant()
	var index int
	switch percent := g.random.IntN(100); {
	case percent < createOrDeletePercent && t.absentPortIndex == noIndex:
		index = g.selectPort(t)
		t.absentPortIndex = index
		if t.adminIndex == index {
			t.adminIndex = noIndex
		}
		return newDelete("port", t.getPortID(index)), t.formatID("port", index)
	case percent < createOrDeletePercent:
		index, t.absentPortIndex = t.absentPortIndex, noIndex
		t.ports[index] = g.newPort()
	case percent < migrationPercent:
		index = g.selectPort(t)
		g.migratePort(&t.ports[index])
	case percent < membershipPercent && t.adminIndex == noIndex:
		index = g.selectPort(t)
		t.adminIndex = index
	case percent < membershipPercent:
		index, t.adminIndex = t.adminIndex, noIndex
	case percent < rulePercent || t.networkCount == 1:
		return g.generateRuleChange(t)
	default:
		t.routeChangeCount++
		return t.newRouterPut(), t.formatID("router", 0)
	}
	return t.newPortPut(index), t.formatID("port", index)
}

func (g *generator) migratePort(p *port) {
	count := int32(g.hypervisorCount)
	p.hypervisor = g.redirectHypervisor((p.hypervisor + 1 + g.random.Int32N(count-1)) % count)
}

// generateRuleChange alternately adds a rule and deletes it.
func (g *generator) generateRuleChange(t *tenant) (operation *holdfastv1.Operation, orderingKey string) {
	id := t.formatID("rule", t.ruleChangeCount/2)
	t.ruleChangeCount++
	if t.ruleChangeCount%2 == 0 {
		return newDelete("security_rule", id), id
	}
	firstPort := 1024 + g.random.Uint32N(60_000)
	return newRulePut(&holdfastv1.SecurityRule{
		Id: id, SecurityGroup: t.getDefaultGroup(), Direction: "ingress", Protocol: "udp",
		PortMin: firstPort, PortMax: firstPort + g.random.Uint32N(4),
		RemoteCidr: formatAddress(g.random.IntN(t.networkCount), 0) + "/16",
	}), id
}

func sortChanges(changes []Change) {
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.At, b.At) })
}
