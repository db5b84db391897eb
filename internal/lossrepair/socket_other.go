//go:build !linux

package lossrepair

import (
	"syscall"
	"time"
)

// Other systems send no follow-ups.

func getSocketState(syscall.RawConn) socketState { return socketState{} }

func holdSegment(syscall.RawConn, []byte) int { return 0 }

func sendAcknowledgement(syscall.RawConn) {}

func setMinRetransmissionTimeout(syscall.RawConn, time.Duration) bool { return false }
