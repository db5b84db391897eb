//go:build faketime

package precisetimer

// isVirtualTime is set if the runtime has a simulated clock, which is exact and which a timerfd would not follow.
const isVirtualTime = true
