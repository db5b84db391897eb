package protocol

import "github.com/zeebo/xxh3"

// HashClusterID returns the short form of an incarnation's ID. It is 0 exactly for "".
func HashClusterID(clusterID string) uint64 {
	if clusterID == "" {
		return 0
	}
	return max(1, xxh3.HashString(clusterID))
}
