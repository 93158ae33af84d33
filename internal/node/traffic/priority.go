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
func (p *Priority) Set(class Class, isAwaited bool) {
	p.class.Store(uint32(class))
	p.isAwaited.Store(isAwaited)
}

// Get returns the arguments of Set. A nil Priority is that of ClassStandby.
func (p *Priority) Get() (class Class, isAwaited bool) {
	if p == nil {
		return ClassStandby, false
	}
	return Class(p.class.Load()), p.isAwaited.Load()
}
