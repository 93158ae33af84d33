package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// publication is what other goroutines know of the state machine. The view changes with each
// commit, so it is copied to the heap only when a reader asks: garbage costs a collection, which stalls commits.
type publication struct {
	// viewMutex guards the writing of view, which the committer may read without it.
	viewMutex sync.Mutex
	view      readview.View
	// sharedView is an immutable copy of view, or nil.
	sharedView atomic.Pointer[readview.View]
	role       atomic.Pointer[publishedRole]
	// logEnd belongs to the committer.
	logEnd observedEnd
	// hasUnrecordedOutage is true from the end of an outage of a log of WAL until its primary has recorded that in the log.
	// No receiver may have seen the database meanwhile, so its last check is no proof for a PostgreSQL fence.
	hasUnrecordedOutage atomic.Bool
}

// observedEnd is an end of the node's log, and when it was first published.
type observedEnd struct {
	offset ids.Offset
	time   time.Time
}

// publishedRole is immutable.
type publishedRole struct {
	location wire.Location
	// termStartTime is when this process learned of the term of location, and termStartOffset its saved offset then.
	termStartOffset ids.Offset
	termStartTime   time.Time
	// inheritedEnd is the log's end at termStartTime, or zero if the log has been truncated since.
	inheritedEnd  observedEnd
	configuration *topology.View
	// getAnnouncement encodes location once for all sessions, whose clients then parse it once too.
	getAnnouncement func() wire.Message
}

// publish stores the view first, so that a new location never has an older saved offset.
func (r *Replica) publish(now time.Time, hasLocationChange bool) {
	view := r.core.GetReadView(now)
	r.reviewOutage(&view)
	r.viewMutex.Lock()
	r.view = view
	r.sharedView.Store(nil)
	r.viewMutex.Unlock()
	if end := r.disk.Log.GetState().End.Offset; end != r.logEnd.offset {
		r.logEnd = observedEnd{end, now}
	}
	previous := r.role.Load()
	if isTruncated := previous != nil && r.logEnd.offset < previous.inheritedEnd.offset; hasLocationChange || isTruncated {
		role := &publishedRole{location: r.core.GetLocation(), termStartTime: now, termStartOffset: view.Saved.Offset, configuration: r.core.GetView()}
		if previous == nil || previous.location.Term != role.location.Term {
			role.inheritedEnd = r.logEnd
		} else if role.termStartTime, role.termStartOffset = previous.termStartTime, previous.termStartOffset; !isTruncated {
			role.inheritedEnd = previous.inheritedEnd
		}
		role.getAnnouncement = sync.OnceValue(func() wire.Message { return encodedFrame(role.location.AppendFrame(nil)) })
		r.role.Store(role)
	}
}

// GetReadView returns what the node may serve, as of its last event.
func (p *publication) GetReadView() *readview.View {
	if shared := p.sharedView.Load(); shared != nil {
		return shared
	}
	shared := new(readview.View) // An allocation may have to help the collector, which must not hold up the committer.
	p.viewMutex.Lock()
	defer p.viewMutex.Unlock()
	*shared = p.view
	p.sharedView.Store(shared)
	return shared
}

// GetLocation says where the primary is, as far as the node knows.
func (p *publication) GetLocation() wire.Location {
	location := p.role.Load().location
	location.SavedOffset = p.GetReadView().Saved.Offset
	return location
}

// GetConfiguration returns the newest configuration that the node knows, or nil.
func (p *publication) GetConfiguration() *topology.View { return p.role.Load().configuration }
