//go:build !linux

package transport

import (
	"errors"
	"syscall"
)

func getSocketInfo(syscall.RawConn) (socketInfo, error) { return socketInfo{}, errors.ErrUnsupported }
