package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// fenceTimeout is how long a writer tries to complete a takeover.
const fenceTimeout = 5 * time.Second

// fenceActions are in no list that drawParameters uses, so other runs have no fence.
var fenceActions = []action{
	{"writer fence", func(s *logSimulation) { s.startTakeover(drawElement(s.random, s.writers...)) }},
	{"writer unfence", func(s *logSimulation) { s.submitAnywhere(topology.Change{Kind: topology.KindUnfenceWriters}) }},
	{"trim with a writer token", func(s *logSimulation) {
		if w := drawElement(s.random, s.writers...); w != nil {
			s.submitAnywhere(topology.Change{Kind: topology.KindTrim, Offset: s.getNewestTimeline().getSavedOffset() / 2, WriterToken: w.token})
		}
	}},
}

// takeover is one writer's fence. It is complete once token is set.
type takeover struct {
	token ids.WriterToken
	// The primary of term has answered that the log ends at end.
	term ids.Term
	end  ids.Offset
}

// startTakeover takes the steps of a witness's HTTP server, except that it asks any node that takes itself for the primary.
func (s *logSimulation) startTakeover(w *writer) *takeover {
	started, target := &takeover{}, s.drawRunningWitness()
	if w == nil || target == nil {
		return started
	}
	submitted, deadline := s.submitChange(target, topology.Change{Kind: topology.KindFenceWriters}), s.now+fenceTimeout
	var poll func()
	poll = func() {
		if !started.token.IsZero() || s.now > deadline || s.isHealed || submitted.err != nil {
			return
		}
		s.schedule(s.drawScale(200*time.Microsecond, 20*time.Millisecond), poll)
		leaders := selectElements(s.hosts, func(h *host) bool { return s.getNode(h) != nil && s.getNode(h).isPrimary })
		if submitted.isAnswered && len(leaders) > 0 {
			committed := submitted.result.Current
			s.confirmTakeover(s.getNode(drawElement(s.random, leaders...)), w, started, committed.NewWriterToken(committed.Epoch, submitted.change.Request))
		}
	}
	poll()
	return started
}

func (s *logSimulation) confirmTakeover(n *nodeShell, w *writer, started *takeover, token ids.WriterToken) {
	n.runStep(func() {
		query, term := n.startOffsetQuery(), n.configuration.Term
		n.core.ConfirmFence(n.readClock(), token.Epoch, func(last wire.Cursor, refusal *wire.Error) {
			if refusal != nil {
				return
			}
			// The checks learn what is saved when the node's step ends.
			s.schedule(0, func() {
				if !started.token.IsZero() || s.isHealed || n.hasEnded {
					return
				}
				*started = takeover{token, term, wire.RequireLast(last).ExpectedOffset}
				s.trace(w.host, "has taken the log over with token %s at offset %d", token, started.end)
				s.checkTakeover(n, query, started, last)
				s.takeovers = append(s.takeovers, started)
				w.runStep(func() { w.useToken(token) })
			})
		})
	})
}

func (w *writer) useToken(token ids.WriterToken) {
	w.token = token
	w.replaceProducer()
}

// liftWriterFence lets the writer that probes for progress append again.
func (s *logSimulation) liftWriterFence() {
	if s.getNewest().WriterFence.IsSet {
		s.submitAnywhere(topology.Change{Kind: topology.KindUnfenceWriters})
	}
	if len(s.writers) > 0 && !s.writers[0].token.IsZero() {
		s.writers[0].useToken(ids.WriterToken{})
	}
}

// checkTakeover requires that the cursor names the last saved record.
func (s *logSimulation) checkTakeover(n *nodeShell, query offsetQuery, completed *takeover, last wire.Cursor) {
	n.checkOffsetAnswer(query, "writer fence", completed.end)
	index := slices.IndexFunc(query.timeline.batches, func(saved *batch) bool { return saved.End().Offset > last.Offset })
	if completed.end > 0 && query.timeline.batches[index].Term != last.Term {
		s.fail(checkWriterFence, "the fence returned cursor %s, but that record has term %d", last, query.timeline.batches[index].Term)
	}
}

// checkSavedToken goes by the history of changes, and not by topology.WriterFence.
func (s *logSimulation) checkSavedToken(saved *call, term ids.Term, offset ids.Offset) {
	for _, completed := range s.takeovers {
		isAfter := term > completed.term || term == completed.term && offset >= completed.end
		isLifted := func(later *epoch) bool { return later.change.Kind == topology.KindUnfenceWriters }
		if isAfter && saved.token.Epoch < completed.token.Epoch &&
			(!saved.token.IsZero() || !slices.ContainsFunc(s.listEpochsFrom(completed.token.Epoch), isLifted)) {
			s.fail(checkWriterFence, "call %d with token %q is stored at offset %d in term %d, after the fence with token %s ended the log at offset %d",
				saved.index, saved.token, offset, term, completed.token, completed.end)
		}
	}
	if saved.token.IsZero() {
		return
	}
	s.count("append with a writer token was saved")
	since := s.listEpochsFrom(saved.token.Epoch)
	for _, later := range since {
		if forcedTerm := later.configuration.ForcedTerm; forcedTerm != since[0].configuration.ForcedTerm && forcedTerm <= term {
			s.fail(checkWriterFence, "call %d is stored in term %d with token %s, which precedes the override of term %d",
				saved.index, term, saved.token, forcedTerm)
		}
	}
}

// findRequiredToken returns the token that the newest epoch admits, if it admits any.
func (s *logSimulation) findRequiredToken() (token ids.WriterToken, admitsAny bool) {
	for _, past := range slices.Backward(s.epochs) {
		if past.change.Kind == topology.KindUnfenceWriters {
			break
		} else if committed := past.configuration; past.change.Kind == topology.KindFenceWriters {
			return committed.NewWriterToken(committed.Epoch, past.change.Request), committed.ForcedTerm == s.getNewest().ForcedTerm
		}
	}
	return ids.WriterToken{}, true
}

// checkTrimToken runs before change is added to the epochs.
func (s *logSimulation) checkTrimToken(change topology.Change) {
	if change.Kind != topology.KindTrim {
		return
	}
	if required, admitsAny := s.findRequiredToken(); !admitsAny || change.WriterToken != required {
		s.fail(checkWriterFence, "a trim with token %q is committed under the fence with token %q", change.WriterToken, required)
	} else if !required.IsZero() {
		s.count("trim with a writer token was committed")
	}
}

// checkFencedRefusal requires that the current token is never refused, except by a primary that an override has deposed.
func (s *logSimulation) checkFencedRefusal(n *nodeShell, token ids.WriterToken) {
	required, admitsAny := s.findRequiredToken()
	if admitsAny && token == required && !token.IsZero() && n.configuration.ForcedTerm == s.getNewest().ForcedTerm {
		s.fail(checkWriterFence, "%s refuses the current token, %s", n.boot, token)
	}
}
