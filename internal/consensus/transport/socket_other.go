//go:build !linux

package transport

import "syscall"

// setUnacknowledgedTimeout has no portable form; keep-alive probes and retransmission apply.
func setUnacknowledgedTimeout(syscall.RawConn) error { return nil }

// prioritizeLane has no portable form.
func prioritizeLane(syscall.RawConn, uint32) {}
