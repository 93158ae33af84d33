package history

import (
	"cmp"
	"math"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// logStart is where a running node's log began when a sample first showed it so.
type logStart struct {
	process topology.Process
	first   ids.Point
	epoch   ids.Epoch
}

// release is an advance of a node's log start, which it decided in some epoch
// from before.epoch to after.epoch.
type release struct {
	name          string
	before, after logStart
	retainedBytes int64
	// configuration is that of the sample, for a run without any change.
	configuration *topology.View
}

func (s *clusterState) recordLogStart(configuration *topology.View, status *wire.NodeStatus) {
	if !status.Readable {
		delete(s.logStarts, status.Name)
		return
	}
	report := status.Report
	before, after := s.logStarts[status.Name], logStart{process: report.Process, first: report.First, epoch: report.Epoch}
	if before.process == after.process && before.first == after.first {
		return
	}
	s.logStarts[status.Name] = after
	if before.process == after.process && before.first.Position < after.first.Position {
		// The report has the stored epoch, and a release follows the adopted one, which may be later.
		after.epoch = max(after.epoch, status.Copy.Epoch)
		retainedBytes := int64(report.Saved.Position) - int64(report.First.Position)
		s.releases = append(s.releases, release{status.Name, before, after, retainedBytes, configuration})
	}
}

// checkReleases checks that each release left a node its window in bytes. It
// runs last, since the samples miss most epochs.
func (c *Checker) checkReleases() {
	for _, release := range c.cluster.releases {
		requiredBytes := int64(math.MaxInt64)
		for _, configuration := range c.cluster.listConfigurations(release) {
			requiredBytes = min(requiredBytes, release.getRequiredBytes(configuration))
		}
		if requiredBytes > 0 {
			c.report.check(PromiseHistoryKept, release.retainedBytes >= requiredBytes,
				"%s released log to offset %d in epoch %d and keeps %d bytes, expected its window of %d",
				release.name, release.after.first.Offset, release.after.epoch, release.retainedBytes, requiredBytes)
		}
	}
}

// listConfigurations returns those under which a release may have been decided.
func (s *clusterState) listConfigurations(r release) (configurations []*topology.View) {
	for _, epoch := range s.epochs {
		for _, configuration := range []*topology.View{epoch.Previous, epoch.Current} {
			if r.before.epoch <= configuration.Epoch && configuration.Epoch <= r.after.epoch {
				configurations = append(configurations, configuration)
			}
		}
	}
	if len(configurations) == 0 {
		return []*topology.View{r.configuration}
	}
	return configurations
}

// getRequiredBytes returns 0 if a resync, a trim or a window of another kind can explain the release.
func (r release) getRequiredBytes(configuration *topology.View) int64 {
	member := configuration.FindMember(r.after.process.Member)
	if member == nil || member.State != topology.StateActive || configuration.TrimOffset >= r.after.first.Offset {
		return 0
	}
	return max(configuration.Policy.History.Bytes, cmp.Or(member.History, &topology.HistoryWindow{}).Bytes)
}
