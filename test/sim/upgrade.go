package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/storage/minversion"
)

// nextVersion is this build's newest, so runs with mixed builds pass through each of its gates.
var (
	nextVersion        = version.Newest
	oldBuild, newBuild = version.NewRange(nextVersion - 1), version.NewRange(nextVersion)
)

// upgradeActions need parameters.mixesBuilds. A rollback ignores the finalization, as a careless operator would.
var upgradeActions = []action{
	{"restart with the new build", func(s *logSimulation) { s.drawServer().installBuild(newBuild) }},
	{"restart with the old build", func(s *logSimulation) { s.drawServer().installBuild(oldBuild) }},
	{"upgrade and finalize", runOnDefaultLog((*logSimulation).upgradeCluster)},
}

// drawUpgrade adds an upgrade to the parameters of a seed.
func (p *parameters) drawUpgrade() {
	p.mixesBuilds, p.operatorGap = true, min(p.operatorGap, time.Second)
	p.operatorActions = slices.Concat(p.operatorActions, slices.Repeat(upgradeActions, 1+len(p.operatorActions)/4))
	p.milestoneFaultRate = max(p.milestoneFaultRate, 0.4) // Each phase is a milestone.
}

// selectFirstBuild returns the versions of a new host's build.
func (h *host) selectFirstBuild() version.Range {
	switch {
	case !h.sim.mixesBuilds:
		return version.GetSupported()
	case deriveStream(h.sim.seed, "build of "+h.label).drawChance(0.5):
		return newBuild
	default:
		return oldBuild
	}
}

// installBuild restarts a running process. Any other gets the build at its next start.
func (h *host) installBuild(build version.Range) {
	h.sim.trace(h, "gets the build with the cluster versions %v", build)
	if h.build = build; h.isRunning() && h.process.build != build {
		h.killProcess()
		h.startProcess()
	}
}

// listProcessHosts goes by address, since a host whose addition was refused can have a member's name.
func (s *simulation) listProcessHosts(cluster *topology.Cluster) (hosts []*host) {
	for _, witness := range cluster.Witnesses {
		hosts = append(hosts, s.hostsByAddress[witness.Address])
	}
	for _, node := range cluster.Nodes {
		hosts = append(hosts, s.hostsByAddress[node.Address])
	}
	return hosts
}

// upgradeCluster skips some hosts, which keep running the old build, as if they were cut off from the operator alone.
func (s *logSimulation) upgradeCluster() {
	var skipped []string
	duration := s.drawDuration(0, time.Second)
	for _, h := range s.listProcessHosts(&s.getCluster().Cluster) {
		if s.drawChance(0.1) {
			skipped = append(skipped, h.Name)
		} else {
			s.schedule(s.drawDuration(0, duration), func() { h.installBuild(newBuild) })
		}
	}
	s.schedule(duration+s.drawDuration(0, time.Second), func() {
		isUnknown := func(name string) bool { return !slices.Contains(s.getCluster().ListProcessNames(), name) }
		if !s.isHealed {
			skipped = slices.DeleteFunc(skipped, isUnknown)
			s.submitAnywhere(topology.Change{Kind: topology.KindFinalizeUpgrade, Version: nextVersion, Skipped: skipped})
		}
	})
}

// isOutdated reports whether err ends an old build, which only a committed finalization justifies.
func (p *process) isOutdated(err error) bool {
	if !errors.As(err, new(*version.UnsupportedError)) {
		return false
	}
	if required := p.sim.getCluster().GetMinVersion(); p.build.Contains(required) {
		p.sim.fail(checkVersions, "%s has the cluster versions %v, the cluster requires %d, and yet: %v", p.boot, p.build, required, err)
	}
	return true
}

// replaceOutdatedBuild is what an operator does after that exit.
func (p *process) replaceOutdatedBuild(err error) {
	p.sim.count("old build exited")
	p.sim.trace(p.host, "exits: %v", err)
	p.host.killProcess()
	p.host.build = newBuild
	p.sim.scheduleRestart(p.host)
}

// checkRecordVersion requires that no old build of a data node takes a record of which it would drop fields.
func (s *logSimulation) checkRecordVersion(holder *process, actual *topology.View) {
	if holder.host.kind == kindNode && actual.GetRequiredVersion() > holder.build.Newest {
		s.fail(checkVersions, "%s has the cluster versions %v, and holds epoch %d, which requires %d",
			holder.boot, holder.build, actual.Epoch, actual.GetRequiredVersion())
	}
}

// checkFinalization requires that at the activation, each disk that was not skipped or replaced refuses the old build after a power cut.
func (s *logSimulation) checkFinalization(previous *topology.View, change topology.Change) {
	for _, h := range s.listProcessHosts(&previous.Cluster) {
		switch {
		case change.Kind == topology.KindFinalizeUpgrade && !previous.IsFinalizing():
			h.finalizedDisk = h.disk
		case change.Kind == topology.KindActivateVersion && h.finalizedDisk == h.disk && !slices.Contains(previous.SkippedProcesses, h.Name):
			crashed := h.disk.memory.Clone(0)
			crashed.Crash()
			if minversion.CheckDirectory(crashed, dataDirectory, oldBuild) == nil {
				s.fail(checkVersions, "cluster version %d was activated, but the old build can open the disk of %s", nextVersion, h)
			}
		}
	}
}

// findUnfinishedUpgrade requires that the witnesses finish a finalization by themselves.
func (s *simulation) findUnfinishedUpgrade() string {
	if s.getCluster().IsFinalizing() {
		return "the finalization waits"
	}
	return ""
}

// countFaultBetweenPhases shows that the seeds reach that state.
func (s *simulation) countFaultBetweenPhases(planned action) {
	if s.isEnabled(planned.name) && s.getCluster().IsFinalizing() {
		s.count("fault between the phases of a finalization")
	}
}
