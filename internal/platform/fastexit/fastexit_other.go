//go:build !linux || !amd64

package fastexit

import "errors"

// Enable is implemented for Linux on amd64 only.
func Enable() error { return errors.ErrUnsupported }
