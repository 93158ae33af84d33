package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxConcurrentLookups keeps thousands of new handles from taking a queue for a silent server.
	maxConcurrentLookups = 16
	// lookupHedgeDelay is how long a witness may be silent before the next one is asked too.
	lookupHedgeDelay = 250 * time.Millisecond
	// lookupTimeout is how long a lookup that has found nothing waits for the servers that are silent.
	lookupTimeout = 2 * time.Second
)

var lookupBackoff = backoff.Policy{Min: 50 * time.Millisecond, Max: time.Second}

// lookupQueue runs one lookup of a log's name at a time, for all calls that wait.
type lookupQueue struct {
	mutex sync.Mutex
	// running is nil between lookups.
	running *lookup
	// lastErr is why the last lookup had no result, or nil.
	lastErr error
}

// lookup is one attempt to bind a log. It outlives a call, or calls with short timeouts would never get past a silent witness.
type lookup struct {
	done chan struct{}
	err  error
	// isFinal is true if no retry would change err.
	isFinal bool
}

// bindLog blocks until the Client's log has its ID.
func (c *Client) bindLog(ctx context.Context) error {
	if c.log.isBound() {
		return nil
	}
	if err := topology.ValidateLogName(c.GetLogName()); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidLogName, err)
	}
	// A lookup that began before this call may miss a log that was created in between.
	earlier, delay := c.log.lookups.getRunning(), time.Duration(0)
	for retryTime := time.After(0); ctx.Err() == nil && c.lifetime.Err() == nil; {
		select {
		case <-retryTime:
		case <-ctx.Done():
			continue
		case <-c.lifetime.Done():
			continue
		}
		current := c.joinLookup()
		select {
		case <-current.done:
		case <-ctx.Done():
			continue
		case <-c.lifetime.Done():
			continue
		}
		switch {
		case c.log.isBound():
			return nil
		case current.isFinal && current != earlier:
			return current.err
		case !current.isFinal:
			delay = lookupBackoff.GetNextDelay(delay)
		}
		retryTime = time.After(delay)
	}
	if c.lifetime.Err() != nil {
		return context.Cause(c.lifetime)
	}
	return fmt.Errorf("%w: %w", getContextError(ctx), c.log.explainLookupDelay())
}

// explainLookupDelay returns what keeps the log from being bound.
func (l *boundLog) explainLookupDelay() error {
	l.lookups.mutex.Lock()
	defer l.lookups.mutex.Unlock()
	return fmt.Errorf("cannot find log %q: %w", l.GetLogName(), cmp.Or(l.lookups.lastErr, errors.New("no quorum of witnesses has answered")))
}

func (q *lookupQueue) getRunning() *lookup {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.running
}

// joinLookup returns the lookup that is running, or starts one.
func (c *Client) joinLookup() *lookup {
	queue := &c.log.lookups
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.running == nil {
		started := &lookup{done: make(chan struct{})}
		queue.running = started
		go func() {
			defer close(started.done)
			started.isFinal, started.err = c.cluster.lookUpLog(c.log)
			queue.mutex.Lock()
			defer queue.mutex.Unlock()
			if queue.running, queue.lastErr = nil, nil; !started.isFinal {
				queue.lastErr = started.err
			}
		}()
	}
	return queue.running
}

// lookUpLog binds log to the ID that a linearizable read of the witnesses gives its name. Nothing else proves that no log
// has the name. Without a quorum, it takes the newest log of that name that any server knows: a stale one may know a deleted log.
func (c *cluster) lookUpLog(log *boundLog) (isFinal bool, err error) {
	c.revocations.prepareHandshake()
	<-c.revocations.surveyed
	c.lookupSlots <- struct{}{}
	defer func() { <-c.lookupSlots }()
	if log.isBound() {
		return false, nil
	}
	view := c.GetView()
	servers := slices.Concat(view.Witnesses, view.Candidates)
	search := &logSearch{cluster: c, log: log, answers: make(chan logAnswer, len(view.Witnesses)+len(servers)), pending: map[string]bool{}}
	witnesses, suspected := slices.Clone(view.Witnesses), c.silentServers.listSuspected()
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	slices.SortStableFunc(witnesses, func(a, b Endpoint) int {
		return suspected[getSuspectKey(a, true)].Compare(suspected[getSuspectKey(b, true)])
	})
	for _, witness := range witnesses {
		search.askServer(witness, true)
		search.awaitAnswers(lookupHedgeDelay, search.hasOnlySilentServers)
	}
	search.awaitAnswers(suspicionDelay, search.hasOnlySilentServers)
	for _, server := range servers {
		search.askServer(server, false)
	}
	search.awaitAnswers(lookupTimeout, func() bool { return search.newest != nil && search.hasOnlySilentServers() })
	switch {
	case search.newest != nil && !search.isConfirmed && search.isNewestDeleted():
		return false, errors.New("the last log of that name was deleted, and only a quorum of witnesses can say whether it has a successor")
	case search.newest != nil:
		log.LearnConfiguration(time.Now(), search.newest)
		return false, nil
	case search.isConfirmed:
		return true, wire.NewError(wire.CodeUnknownLog, "the cluster has no log named %q; `epochlog log list` shows its logs", log.GetLogName())
	case errors.Is(search.witnessErr, ErrForbidden):
		return true, search.witnessErr
	case search.forbiddenCount > len(search.lackingServers): // No witness has a quorum, and a node that is behind may lack a grant.
		return true, search.refusal
	case 2*search.rejectionCount > search.requestCount:
		return true, search.rejection
	}
	transport.SurveyServers(view.Witnesses, view.Candidates, c.revocations.adoptConfiguration) // The servers may have been replaced.
	return false, fmt.Errorf("no node that answered has it, and only a quorum of witnesses can say whether it exists: %w",
		cmp.Or(search.witnessErr, errors.New("no witness has answered")))
}

// logSearch gathers the answers of one lookup.
type logSearch struct {
	cluster *cluster
	log     *boundLog
	answers chan logAnswer
	// pending has the result of getSuspectKey for each unanswered request.
	pending map[string]bool

	// newest is the most recently created log of that name, or nil. isConfirmed makes it final.
	newest      *topology.View
	isConfirmed bool

	requestCount, rejectionCount int
	rejection, witnessErr        error
	// forbiddenCount servers have refused the certificate, the last with refusal.
	forbiddenCount int
	refusal        error
	// lackingServers have answered that they have no log of that name.
	lackingServers []Endpoint
}

type logAnswer struct {
	server         Endpoint
	isLinearizable bool
	configuration  *topology.View
	err            error
}

// getSuspectKey keeps the two kinds of request apart: a witness without a quorum is silent only to a linearizable one.
func getSuspectKey(server Endpoint, isLinearizable bool) string {
	return fmt.Sprint(server.Name, " ", isLinearizable)
}

// askServer starts a request, which may outlive the lookup to show that a silent server is back.
func (s *logSearch) askServer(server Endpoint, isLinearizable bool) {
	key := getSuspectKey(server, isLinearizable)
	if s.isConfirmed || s.pending[key] {
		return
	}
	s.requestCount++
	s.pending[key] = true
	s.cluster.silentServers.markAsked(key)
	go func() {
		startTime := time.Now()
		configuration, err := s.cluster.fetchLog(context.Background(), s.log, server, isLinearizable)
		hasFailed := err != nil && !errors.Is(err, ErrUnknownLog)
		s.cluster.silentServers.setSuspected(key, hasFailed && time.Since(startTime) > suspicionDelay)
		s.answers <- logAnswer{server, isLinearizable, configuration, err}
	}()
}

// hasOnlySilentServers reports whether every server that owes an answer has been silent for long, in this lookup or an earlier one.
func (s *logSearch) hasOnlySilentServers() bool {
	suspected := s.cluster.silentServers.listSuspected()
	for key := range s.pending {
		if _, isSuspected := suspected[key]; !isSuspected {
			return false
		}
	}
	return true
}

// awaitAnswers returns once the result is confirmed, no answer is owed, isComplete is true, or timeout has passed.
func (s *logSearch) awaitAnswers(timeout time.Duration, isComplete func() bool) {
	for deadline := time.Now().Add(timeout); !s.isConfirmed && len(s.pending) > 0 && !isComplete() && time.Now().Before(deadline); {
		select {
		case answer := <-s.answers:
			s.applyAnswer(answer)
		case <-time.After(min(time.Until(deadline), suspicionDelay/4)):
		}
	}
}

// isNewestDeleted reports whether a server that lacks the name knows that newest was deleted. It may instead never have had it.
func (s *logSearch) isNewestDeleted() bool {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	var isDeleted atomic.Bool
	var requests sync.WaitGroup
	for _, server := range s.lackingServers {
		requests.Go(func() {
			if _, err := s.cluster.fetchLogWithQuery(ctx, s.log, server, fmt.Sprintf("?log_id=%d", s.newest.Log)); errors.Is(err, ErrLogDeleted) {
				isDeleted.Store(true)
			}
		})
	}
	requests.Wait()
	return isDeleted.Load()
}

func (s *logSearch) applyAnswer(answer logAnswer) {
	delete(s.pending, getSuspectKey(answer.server, answer.isLinearizable))
	switch found := answer.configuration; {
	case answer.isLinearizable && (found != nil || errors.Is(answer.err, ErrUnknownLog)):
		s.newest, s.isConfirmed = found, true
	case found != nil:
		if s.newest == nil || cmp.Or(found.CreatedAt.Compare(s.newest.CreatedAt), cmp.Compare(found.Epoch, s.newest.Epoch)) > 0 {
			s.newest = found
		}
	case answer.isLinearizable:
		s.witnessErr = fmt.Errorf("witness %s: %w", answer.server.Name, describeEOF(answer.err))
	}
	if isRejection(answer.err) {
		s.rejectionCount, s.rejection = s.rejectionCount+1, fmt.Errorf("%s: %w", answer.server.Name, answer.err)
	}
	if isRejection(answer.err) && errors.Is(answer.err, ErrForbidden) {
		s.forbiddenCount, s.refusal = s.forbiddenCount+1, s.rejection
	} else if errors.Is(answer.err, ErrUnknownLog) {
		s.lackingServers = append(s.lackingServers, answer.server)
	}
}
