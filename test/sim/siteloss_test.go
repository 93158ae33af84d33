package sim

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const predictionSeedCount = 60

// TestPredictionMatchesTheLossOfASite loses a site of a random topology, and requires that each predicted step is needed and suffices.
func TestPredictionMatchesTheLossOfASite(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	var outcomes sync.Map
	forEachSeed(*firstSeedFlag, max(predictionSeedCount, *siteSeedCountFlag), func(seed uint64) bool {
		c := newScenario(seed)
		if failure := c.catchViolation(func() { outcomes.Store(c.comparePrediction(), true) }); failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
		return !t.Failed()
	})
	for _, expected := range []topology.SiteLossOutcome{
		topology.OutcomeContinues, topology.OutcomeNeedsOperator, topology.OutcomeNeedsOverride, topology.OutcomeNoWrites,
	} {
		if _, isReached := outcomes.Load(expected); !isReached {
			t.Errorf("no seed has the outcome %s", expected)
		}
	}
}

func drawSiteTopology(seed uint64) parameters {
	p, s := newReferenceParameters(), deriveStream(seed, "site topology")
	useLightLoad(&p)
	p.siteCount, p.policy.SyncStandbys = drawElement(s.random, 2, 3, 3, 3), drawElement(s.random, 0, 1, 1, 2, 2)
	p.ineligibleCount = drawElement(s.random, 0, 0, 1)
	p.nodeSites, p.witnessSites = []int{0}, nil
	for range p.policy.SyncStandbys + s.random.IntN(4) {
		p.nodeSites = append(p.nodeSites, max(0, s.random.IntN(p.siteCount+1)-1))
	}
	if p.policy.SyncStandbys > 0 && slices.Max(p.nodeSites) > 0 && s.drawChance(0.3) {
		p.policy.SyncSites = 2
	}
	for range p.ineligibleCount {
		p.nodeSites = append(p.nodeSites, s.random.IntN(p.siteCount))
	}
	for index := range drawElement(s.random, 3, 5) {
		p.witnessSites = append(p.witnessSites, index%p.siteCount)
	}
	return p
}

func (c *scenario) comparePrediction() topology.SiteLossOutcome {
	chosen := drawSiteTopology(c.seed)
	c.startCluster(chosen)
	c.witnesses = c.listHosts(kindWitness)
	c.waitForWrites()
	c.runFor(3 * time.Second)

	random := deriveStream(c.seed, "lost site").random
	site := max(0, random.IntN(chosen.siteCount+1)-1)
	siteName := "site" + strconv.Itoa(site)
	missing := c.collectReports().NewCoverage(topology.ArchiveHolder).FindMissing(func(member *topology.Member) bool { return member.Site != siteName })
	prediction := c.getNewest().PredictSiteLoss(siteName, func(string) bool { return true }, nil, false, missing)
	lost := c.listSite(site)
	c.witnesses = selectElements(c.witnesses, func(h *host) bool { return !slices.Contains(lost, h) })
	siteLosses[drawElement(random, "kill", "freeze")](c, lost)

	requireWrites := func(isExpected bool, step string) {
		c.runFor(c.getCluster().FailureTimeout + 3*time.Second)
		since := c.now
		c.runFor(2 * time.Second)
		t := c.getNewestTimeline()
		isSaving := len(t.savedAt) > 0 && slices.Max(t.savedAt) >= since
		c.require(isSaving == isExpected, "%s, saving is %t, but the prediction is %+v (nodes %v, witnesses %v, lost site %d)",
			step, isSaving, prediction, chosen.nodeSites, chosen.witnessSites, site)
	}
	requireWrites(prediction.Outcome == topology.OutcomeContinues, "after the loss")
	override := topology.Change{Kind: topology.KindAllowDataLoss}
	switch prediction.Outcome {
	case topology.OutcomeContinues:
		return prediction.Outcome
	case topology.OutcomeNoWrites:
		for _, witness := range c.witnesses {
			c.submitChange(witness, override)
			c.submitChange(witness, topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "0"})
		}
		requireWrites(false, "after an override and a lower policy")
		return prediction.Outcome
	case topology.OutcomeNeedsOverride:
		command := c.getWitnessStatus(c.waitForWitnessLeader(c.witnesses...)).Command
		c.require(command == "epochlog failover --allow-data-loss", "the witnesses suggest %q", command)
		c.commitChange(override)
		if c.getNewest().FindMember(c.getNewest().Primary().Member).SyncEligible { // Any other appointee leaves one more standby.
			requireWrites(prediction.SyncStandbys == nil && prediction.SyncSites == nil, "after the override")
		} else if prediction.SyncStandbys != nil && *prediction.SyncStandbys+1 == chosen.policy.SyncStandbys {
			prediction.SyncStandbys, _ = c.getNewest().FitPolicy(c.findMember(c.getPrimaryHost()), func(member *topology.Member) bool {
				return !slices.Contains(lost, c.getMemberHost(member.ID))
			})
		}
	case topology.OutcomeLosesHistory:
		c.require(false, "every member has the history, but the prediction is %+v", prediction)
	case topology.OutcomeNeedsOperator:
	}
	if prediction.SyncSites != nil {
		c.setPolicy("sync_sites", strconv.Itoa(*prediction.SyncSites))
	}
	if prediction.SyncStandbys != nil {
		c.setPolicy("sync_standbys", strconv.Itoa(*prediction.SyncStandbys))
	}
	requireWrites(true, "after the predicted steps")
	return prediction.Outcome
}
