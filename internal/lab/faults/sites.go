package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// SiteLoss is a way to lose every node and witness of a site.
type SiteLoss string

// The kinds of SiteLoss.
const (
	SiteKilled SiteLoss = "kill"
	SiteFrozen SiteLoss = "freeze"
	SiteCutOff SiteLoss = "cut off"
	SiteWiped  SiteLoss = "wipe"
)

// LoseSite takes site away, and waits until every log saves without it. The site stays lost until RestoreAll.
func (i *Injector) LoseSite(ctx context.Context, site string, loss SiteLoss) error {
	names := listNames(i.cluster.ListProcesses(), func(process devcluster.Process) bool { return process.Site == site })
	cutOff := func(names ...string) error { return i.AddPartition(linkemulator.Partition{From: names}) }
	lose := map[SiteLoss]func(...string) error{SiteKilled: i.Kill, SiteFrozen: i.Pause, SiteCutOff: cutOff, SiteWiped: i.Wipe}[loss]
	if err := lose(names...); err != nil {
		return err
	}
	return runForEachLog(i.session.listLogs(), func(log *logSession) error {
		err := errors.Join(log.waitUntilSiteIsReplaced(ctx, site), log.waitForProgress(ctx))
		log.checker.RecordCheck(history.PromiseSurvivesSiteLoss, describeFailure("log "+log.name+" did not resume without site "+site, err))
		return err
	})
}

func (s *logSession) waitUntilSiteIsReplaced(ctx context.Context, site string) error {
	return retryUntilSuccess(ctx, func() error {
		configuration, err := s.admin.GetConfiguration(ctx)
		if err == nil && slices.Contains(configuration.ListProcessSites(configuration.CommitSet), site) {
			return fmt.Errorf("the commit set of epoch %d is %v", configuration.Epoch, configuration.ListCommitSetNames())
		}
		return err
	})
}

// loseSite does nothing unless the cluster is meant to survive the loss of any site.
func (e *episode) loseSite(ctx context.Context) error {
	cluster := e.session.admin.LearnConfiguration(nil)
	counts := topology.Placement{}.CountEligibleBySite(cluster.CountNodesBySite())
	site := e.cluster.FindProcess(e.pickProcess()).Site
	others := slices.DeleteFunc(slices.Clone(cluster.Witnesses), func(witness topology.Witness) bool { return witness.Site == site })
	if cluster.Policy.SyncSites <= 1 || cluster.Policy.FindIndispensableSite(counts) != "" || len(others) < cluster.GetMajority() {
		return nil
	}
	loss := pickElement(e.random, []SiteLoss{SiteKilled, SiteFrozen, SiteCutOff, SiteWiped})
	e.Log("  %s site %s", loss, site)
	if err := e.LoseSite(ctx, site, loss); err != nil {
		return err
	}
	e.Log("  every log has saved without it; bring it back")
	return e.RestoreAll()
}
