package workload

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"sort"
	"strconv"
)

// Profile is the size of a deployment. Get one from ParseProfile.
type Profile struct {
	Name                         string
	Hypervisors, Ports, Networks int
	// Rate is the default number of changes per second.
	Rate int
	// Region is zero except in the profile region. The fields above leave out its large tenants.
	Region Region
}

var (
	smallProfile  = Profile{"small", 100, 5_500, 1_500, 200, Region{}}
	naloraProfile = Profile{"nalora", 4_000, 220_000, 60_000, 2_000, Region{}}
	regionProfile = Profile{"region", 20_000, 1_100_000, 300_000, 5_000, Region{[...]int{50_000, 20_000, 10_000}, 1_000, 20_000}}
	scalePattern  = regexp.MustCompile(`^(nalora|region)-(\d+(?:\.\d+)?)x$`)
)

const (
	minScale, maxScale = 0.01, 100
	// maxRegionScale keeps the largest tenant within the default quota of entries.
	maxRegionScale = 1
)

// ParseProfile returns the profile small, nalora, region, or nalora-Nx or region-Nx for
// N times that profile. N may be a fraction, as in nalora-2.5x.
func ParseProfile(name string) (Profile, error) {
	switch name {
	case smallProfile.Name:
		return smallProfile, nil
	case naloraProfile.Name:
		return naloraProfile, nil
	case regionProfile.Name:
		return regionProfile, nil
	}
	base, scale, limit := naloraProfile, 0.0, float64(maxScale)
	if match := scalePattern.FindStringSubmatch(name); match != nil {
		scale, _ = strconv.ParseFloat(match[2], 64)
		if match[1] == regionProfile.Name {
			base, limit = regionProfile, maxRegionScale
		}
	}
	if scale < minScale || scale > limit {
		return Profile{}, fmt.Errorf("profile %q is not small, nalora, region, nalora-Nx with N from %v to %v, or region-Nx with N from %v to %v",
			name, minScale, maxScale, minScale, maxRegionScale)
	}
	// Scaling by whole hundredths keeps every count an integer.
	multiply := func(count int) int { return count * int(math.Round(scale*100)) / 100 }
	region := Region{LargeRate: multiply(base.Region.LargeRate), BurstRate: multiply(base.Region.BurstRate)}
	for rank, portCount := range base.Region.LargePortCounts {
		region.LargePortCounts[rank] = multiply(portCount)
	}
	return Profile{name, multiply(base.Hypervisors), multiply(base.Ports), multiply(base.Networks), multiply(base.Rate), region}, nil
}

// ValidateShape returns an error if a run of the profile measured less load
// than the deployment that it models. Only nalora and larger profiles have minimums.
func (p Profile) ValidateShape(flowsPerSwitchMean, fanOutMean float64, fanOutP99 int) error {
	if p.Ports >= naloraProfile.Ports && (flowsPerSwitchMean < 30_000 || fanOutMean < 150 || fanOutP99 < 2_000) {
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
