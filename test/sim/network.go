package sim

import (
	"encoding/json"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// route is one direction between two hosts.
type route struct {
	from, to *host
}

// controlFaults applies to each control message of a route, independently.
type controlFaults struct {
	lossRate, duplicationRate, delayRate float64
	maxDelay                             time.Duration
}

// network is the faults in force between hosts.
type network struct {
	// cutCounts holds the number of partitions that cut each route.
	cutCounts  map[route]int
	control    controlFaults
	linkFaults map[*host]linkFault
	// delayControl, if set, returns an extra delay for a control message.
	delayControl func(route, *wire.Control) time.Duration
}

func (s *simulation) isReachable(from, to *host) bool {
	return !to.isPoweredOff && (len(s.cutCounts) == 0 || s.cutCounts[route{from, to}] == 0)
}

// cutRoutes drops everything that senders send to receivers, until heal is called.
func (s *simulation) cutRoutes(senders, receivers []*host) (heal func()) {
	s.trace(nil, "routes from %v to %v are cut", senders, receivers)
	adjustCounts := func(change int) {
		for _, from := range senders {
			for _, to := range receivers {
				if key := (route{from, to}); from != to {
					if s.cutCounts[key] += change; s.cutCounts[key] == 0 {
						delete(s.cutCounts, key)
					}
				}
			}
		}
	}
	adjustCounts(1)
	return func() {
		s.trace(nil, "routes from %v to %v are healed", senders, receivers)
		adjustCounts(-1)
	}
}

// partitionHosts cuts both directions between two groups, until heal is called.
func (s *simulation) partitionHosts(left, right []*host) (heal func()) {
	healOutbound, healInbound := s.cutRoutes(left, right), s.cutRoutes(right, left)
	return func() {
		healOutbound()
		healInbound()
	}
}

func (h *host) String() string { return h.label }

func (s *simulation) drawLatency(from, to *host) time.Duration {
	latency := s.localLatency
	if from.site != to.site {
		latency = s.remoteLatency
	}
	latency = from.streams.network.drawDuration(latency, latency+latency/2)
	if len(s.linkFaults) > 0 {
		latency += s.drawFaultDelay(from) + s.drawFaultDelay(to)
	}
	return latency
}

// resolveEndpoint returns the host that a dialer would authenticate, or nil.
func (s *simulation) resolveEndpoint(endpoint wire.Endpoint) *host {
	if h := s.hostsByAddress[endpoint.Address]; h != nil && h.Name == endpoint.Name {
		return h
	}
	return nil
}

// sendControl sends a message that may be lost, delayed, duplicated or reordered.
func (p *process) sendControl(to wire.Endpoint, message *wire.Control) {
	s := p.sim
	target := s.resolveEndpoint(to)
	if p.hasEnded || target == nil {
		return
	}
	if s.encodesControl {
		message = s.recodeControl(message)
	}
	stream := p.host.streams.network
	for isSending := true; isSending; isSending = stream.drawChance(s.control.duplicationRate) {
		if stream.drawChance(s.control.lossRate) || !s.isReachable(p.host, target) {
			continue
		}
		delay := s.drawLatency(p.host, target)
		if stream.drawChance(s.control.delayRate) {
			delay += stream.drawScale(time.Millisecond, s.control.maxDelay)
		}
		if s.delayControl != nil {
			delay += s.delayControl(route{p.host, target}, message)
		}
		s.schedule(delay, func() { p.deliverControl(target, message) })
	}
}

func (p *process) deliverControl(target *host, message *wire.Control) {
	s := p.sim
	if receiver := target.process; target.isRunning() {
		s.traceControl(p.host, target, message)
		receiver.runStep(func() { receiver.shell.handleControl(p.host, message) })
	} else if _, isWitness := p.shell.(*witnessShell); (isWitness || p.isStopping) && !target.isPoweredOff && s.isReachable(target, p.host) {
		dialedAt := p.readClock()
		p.schedule(s.drawLatency(target, p.host), func() { p.shell.handleRefused(target, dialedAt) })
	}
}

// recodeControl passes a message through its wire format. Most seeds share the
// sender's pointer instead, because JSON would dominate their cost.
func (s *simulation) recodeControl(message *wire.Control) *wire.Control {
	decoded := new(wire.Control)
	if err := json.Unmarshal(message.AppendFrame(nil)[wire.FrameHeaderSize:], decoded); err != nil {
		s.fail(checkNoHalt, "a control message does not decode: %v", err)
	}
	return decoded
}

func (h *host) getPeer() wire.Peer {
	return wire.Peer{Endpoint: h.Endpoint, IsWitness: h.kind == kindWitness, IssuedAt: h.issuedAt}
}
