package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// clientLoop is the state of one poller, which reads the requests of its sessions and writes
// their replies. A session belongs to one at a time, so it needs no lock and has one writer.
type clientLoop struct {
	host  *Host
	index int
	// events are the requests of this round.
	events []event
	// writers are the sessions with replies to write at the end of this round.
	writers      []*session
	spareResults []replication.Result

	// mutex guards results, which any goroutine adds to.
	mutex      sync.Mutex
	results    []replication.Result
	hasResults atomic.Bool
}

func (h *Host) openPollers() (err error) {
	for index := range countPollers() {
		h.clientLoops = append(h.clientLoops, &clientLoop{host: h, index: index})
	}
	h.pollers, err = poller.NewGroup(poller.Options{
		PollerCount: len(h.clientLoops), TargetShare: pollerTargetShare, IsFirstReserved: true, GetWaitKind: h.getWaitKind,
		FinishRound: func(index int) { h.clientLoops[index].finishRound() },
	})
	if err != nil {
		return err
	}
	if h.writeQueue, err = vfs.NewWriteQueue(h.pollers.GetWakeDescriptor(committerIndex)); err != nil {
		h.logger.Warn("commits are slower without Linux AIO; check fs.aio-max-nr and the seccomp profile", "error", err)
	}
	return nil
}

// finishRound runs after the poller has read its ready sockets. Submitting comes first,
// because the replies take longer and the next commit does not wait for them.
func (l *clientLoop) finishRound() {
	if l.submitEvents(); l.index == committerIndex {
		l.host.commit()
	}
	l.answerResults()
	for _, c := range l.writers {
		c.writeReplies()
	}
	clear(l.writers)
	l.writers = l.writers[:0]
}

func (l *clientLoop) addEvent(target *Replica, added event) {
	added.target = target
	l.events = append(l.events, added)
}

func (l *clientLoop) submitEvents() {
	if len(l.events) > 0 {
		l.host.postEvents(l.events...)
		clear(l.events)
		l.events = l.events[:0]
	}
}

// queueResult must be followed by wakeForResults. Any goroutine may call both.
func (l *clientLoop) queueResult(result *replication.Result) {
	l.mutex.Lock()
	l.results = append(l.results, *result)
	l.hasResults.Store(true)
	l.mutex.Unlock()
}

func (l *clientLoop) wakeForResults() {
	if l.hasResults.Load() {
		l.host.pollers.Wake(l.index)
	}
}

func (l *clientLoop) answerResults() {
	if !l.hasResults.Load() {
		return
	}
	l.mutex.Lock()
	results := l.results
	l.results = l.spareResults
	l.hasResults.Store(false)
	l.mutex.Unlock()
	now := time.Now()
	for index := range results {
		result := &results[index]
		link := result.Caller.(*clientLink)
		if current := link.session.getLoop(); current == l {
			link.answerAppend(now, &result.AppendResult, result.PayloadBytes)
		} else {
			current.queueResult(result)
			current.wakeForResults()
		}
	}
	clear(results)
	l.spareResults = results[:0]
}
