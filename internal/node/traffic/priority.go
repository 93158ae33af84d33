package traffic

import "sync/atomic"

// Priority is the current class of a link. The rest of a frame that exceeds its grant is sent
// with it, because all that the link carries next waits behind that. It is safe for concurrent use.
type Priority struct {
	class     atomic.Uint32
	isAwaited atomic.Bool
}

// NewPriority returns the Priority of a link that commits do not wait for.
func NewPriority(class Class) *Priority {
	priority := new(Priority)
	priority.Set(class, false)
	return priority
}

// Set takes effect from the next piece. isAwaited is true if commits wait for the link, which then needs no grants.
// If isRaised, the caller must call PromoteRequests for a request that is already queued.
func (p *Priority) Set(class Class, isAwaited bool) (isRaised bool) {
	previousClass, wasAwaited := Class(p.class.Swap(uint32(class))), p.isAwaited.Swap(isAwaited)
	return class < previousClass || isAwaited && !wasAwaited
}

// raiseClass returns the higher of class and the link's own. p may be nil.
func (p *Priority) raiseClass(class Class) (raised Class, isAwaited bool) {
	switch {
	case p == nil:
		return class, false
	case p.isAwaited.Load():
		return ClassWarm, true
	default:
		return min(class, Class(p.class.Load())), false
	}
}

// Get returns the arguments of Set. A nil Priority is that of ClassStandby.
func (p *Priority) Get() (class Class, isAwaited bool) {
	if p == nil {
		return ClassStandby, false
	}
	return Class(p.class.Load()), p.isAwaited.Load()
}
