package schema

// GetMajoritySize returns the size of a quorum.
func GetMajoritySize(voterCount int) int { return voterCount/2 + 1 }

// HasMajority reports whether a majority of each voter set satisfies predicate.
func HasMajority(voterSets [][]*Member, predicate func(id uint64) bool) bool {
	for _, voters := range voterSets {
		if CountVoters(voters, predicate) < GetMajoritySize(len(voters)) {
			return false
		}
	}
	return true
}

// CountVoters returns the number of voters that satisfy predicate.
func CountVoters(voters []*Member, predicate func(id uint64) bool) (count int) {
	for _, voter := range voters {
		if predicate(voter.Id) {
			count++
		}
	}
	return count
}
