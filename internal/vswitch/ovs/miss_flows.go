package ovs

import "github.com/nalora-cloud/holdfast/internal/vswitch"

// IsReportingMisses implements vswitch.Cache. No flow reports a miss, so every addition waits for the next batch.
func (s *Switch) IsReportingMisses() bool { return true }

// Misses implements vswitch.Cache.
func (s *Switch) Misses() <-chan *vswitch.Miss { return s.misses }

// ReplayMiss implements vswitch.Cache.
func (s *Switch) ReplayMiss(*vswitch.Miss) error { return nil }
