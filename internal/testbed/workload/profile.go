package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// Profile is the size of a deployment. Get one from ParseProfile.
type Profile struct {
	Name                         string
	Hypervisors, Ports, Networks int
	// Rate is the default number of changes per second.
	Rate int
	// Multiple is how many copies of one set of tenants the profile has.
	Multiple int
}

const maxMultiple = 100

// ParseProfile returns the profile small, nalora, or nalora-Nx for N times nalora.
func ParseProfile(name string) (Profile, error) {
	if name == "small" {
		return Profile{name, 100, 5_500, 1_500, 200, 1}, nil
	}
	multiple := 1
	if name != "nalora" {
		multiple, _ = strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(name, "nalora-"), "x"))
		if multiple < 1 || multiple > maxMultiple || name != fmt.Sprintf("nalora-%dx", multiple) {
			return Profile{}, fmt.Errorf("profile %q is not small, nalora or nalora-Nx with N from 1 to %d", name, maxMultiple)
		}
	}
	return Profile{name, 4_000 * multiple, 220_000 * multiple, 60_000 * multiple, 2_000 * multiple, multiple}, nil
}

// ValidateShape returns an error if a run of the profile measured less load
// than the deployment that it models. Only nalora and its multiples have minimums.
func (p Profile) ValidateShape(flowsPerSwitchMean, fanOutMean float64, fanOutP99 int) error {
	if strings.HasPrefix(p.Name, "nalora") && (flowsPerSwitchMean < 30_000 || fanOutMean < 150 || fanOutP99 < 2_000) {
		return fmt.Errorf("profile %s requires flows_per_switch_mean >= 30000, fan_out_mean >= 150 and fan_out_p99 >= 2000, measured %.0f, %.1f and %d",
			p.Name, flowsPerSwitchMean, fanOutMean, fanOutP99)
	}
	return nil
}

// The distribution of ports per routing domain: P(n) ∝ (n + sizeShift)^-sizeExponent.
const (
	sizeShift     = 0.8
	sizeExponent  = 2.3
	maxDomainSize = 5_000
)

// computeDomainSizes returns evenly spaced quantiles of the size distribution,
// in descending order, that sum to portCount. Random draws would swing the
// load by a factor of two between seeds.
func computeDomainSizes(portCount int) []int {
	// tail[n] is proportional to P(size > n).
	tail := make([]float64, maxDomainSize+1)
	for size := maxDomainSize; size > 0; size-- {
		tail[size-1] = tail[size] + math.Pow(float64(size)+sizeShift, -sizeExponent)
	}
	computeQuantiles := func(domainCount int) (sizes []int, sum int) {
		size := maxDomainSize
		for rank := range domainCount {
			for size > 1 && tail[size-1] <= tail[0]*(float64(rank)+0.5)/float64(domainCount) {
				size--
			}
			sizes, sum = append(sizes, size), sum+size
		}
		return sizes, sum
	}
	domainCount := sort.Search(portCount, func(count int) bool {
		_, sum := computeQuantiles(count + 1)
		return sum > portCount
	})
	sizes, sum := computeQuantiles(domainCount)
	return append(sizes, slices.Repeat([]int{1}, portCount-sum)...)
}

// apportionNetworks returns the number of networks of each domain: one, plus a
// share of the rest in proportion to the logarithm of its size. A share in
// proportion to the size would give the largest router hundreds of interfaces.
func apportionNetworks(sizes []int, networkCount int) []int {
	const maxNetworksPerDomain = 16
	type claim struct {
		domain   int
		priority float64
	}
	var claims []claim
	for domain, size := range sizes {
		for extra := 1; extra < min(size, maxNetworksPerDomain); extra++ {
			claims = append(claims, claim{domain, math.Log(float64(size)) / float64(extra)})
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.priority, a.priority) })
	counts := slices.Repeat([]int{1}, len(sizes))
	for _, granted := range claims[:networkCount-len(sizes)] {
		counts[granted.domain]++
	}
	return counts
}
