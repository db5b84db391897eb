package holdfastv1

// FenceHeader is an optional request header of the maintenance calls. Its value is a LocalStatus.commit_index
// that the client read before it sent the request. If another call on the same object has taken effect
// since then, the request is refused with the reason "conflict". A request that was delayed therefore
// cannot undo a later call.
const FenceHeader = "Holdfast-Fence"
