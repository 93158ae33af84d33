package sim

import (
	"math/rand/v2"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

const witnessFilePath = dataDirectory + "/raft.log"

// witnessShell drives a witness.Core.
type witnessShell struct {
	*process
	core *witness.Core
	// configuration is the last one that was checked.
	configuration *topology.View
	// records holds the newest that it has applied of each log.
	records map[ids.LogID]*topology.View
	probes  map[ids.LogID]*probeObservation
}

func startWitness(p *process) error {
	s, w := p.sim, &witnessShell{process: p, records: map[ids.LogID]*topology.View{}, probes: map[ids.LogID]*probeObservation{}}
	var err error
	w.core, err = witness.NewCore(witness.CoreOptions{
		FS:           p.host.disk.memory,
		Directory:    dataDirectory,
		Cluster:      clusterID,
		Self:         p.host.Endpoint,
		Seeds:        p.host.getSeeds(),
		Boot:         p.boot,
		Versions:     p.build,
		Random:       rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		Logger:       s.newLogger(p.host),
		Send:         w.send,
		OnTransition: w.recordTransition,
	}, p.readClock())
	if err != nil {
		return err
	}
	p.shell = w
	p.repeat(witness.TickInterval, w.tick)
	return nil
}

// bootstrapWitness writes the first configuration to an empty disk, as init does.
func (h *host) bootstrapWitness() {
	if err := witness.Bootstrap(h.disk.memory, dataDirectory, h.sim.defaultLog.getConfiguration(1), h.Name); err != nil {
		panic(err)
	}
}

func (s *simulation) listSeeds() (seeds []wire.Endpoint) {
	for _, h := range s.listHosts(kindWitness) {
		seeds = append(seeds, h.Endpoint)
	}
	return seeds
}

func (w *witnessShell) tick() {
	w.observeSilence()
	w.exitOnError(w.core.Tick(w.readClock()))
	if delay, isBeforeTick := w.core.GetDetectorDelay(); isBeforeTick {
		w.schedule(delay, func() { w.observeSilence(); w.exitOnError(w.core.TickDetector(w.readClock())) })
	}
	if disk := w.host.disk; disk.hasWitnessRegressed && !w.hasEnded && w.isAdmitted() {
		w.sim.count("witness with a lost or old disk was admitted")
		disk.hasWitnessRegressed = false
	}
}

func (w *witnessShell) isAdmitted() bool {
	state := w.core.GetStatus().State
	return state != witness.StateRestarting && state != witness.StateNotMember
}

// send checks first, because the process may crash before its step ends.
func (w *witnessShell) send(to wire.Endpoint, message *wire.Control) {
	if !w.hasEnded {
		w.checkState()
		if message.Probe != nil {
			w.observeProbe(to, message.Probe)
		}
		w.sendControl(to, message)
	}
}

func (w *witnessShell) handleControl(from *host, message *wire.Control) {
	if message.ProbeReply != nil {
		w.observeProbeReply(message.ProbeReply)
	}
	w.observeSilence() // The process may crash after it has stored a vote, and before its step ends.
	w.exitOnError(w.core.Step(w.readClock(), from.getPeer(), message))
}

func (w *witnessShell) handleRefused(target *host, dialedAt time.Time) {
	w.exitOnError(w.core.HandleRefused(w.readClock(), target.Endpoint, dialedAt))
}

func (w *witnessShell) trustDisks() {
	_, err := w.core.TrustDisks(w.readClock())
	w.exitOnError(err)
}

func (w *witnessShell) finishStep() { w.checkState() }

func (w *witnessShell) releaseResources() {}
