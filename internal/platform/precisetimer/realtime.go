//go:build !faketime

package precisetimer

const isVirtualTime = false
