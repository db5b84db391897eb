package schema

import "errors"

// ErrCorrupt marks stored data that is damaged or incomplete, as opposed to data
// that cannot be read at the moment or that a later release wrote.
var ErrCorrupt = errors.New("corrupt data")
