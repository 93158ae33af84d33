package commitset

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestSwitchoverWaitsForItsNoticeAndAHealthySuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		target, retiring, unhealthy ids.MemberID
		waited                      time.Duration
		expectedSuccessor           ids.MemberID
		isCancelled                 bool
	}{
		"no request":        {waited: switchoverTimeout},
		"during the notice": {target: 3, waited: switchoverNotice - 1},
		"named target":      {target: 3, waited: switchoverNotice, expectedSuccessor: 3},
		"unhealthy target":  {target: 3, unhealthy: 3, waited: switchoverNotice},
		"retiring target":   {target: 3, retiring: 3, waited: switchoverTimeout, isCancelled: true},
		"retiring primary":  {retiring: 1, unhealthy: 2, waited: switchoverNotice, expectedSuccessor: 3},
	} {
		configuration := &topology.Configuration{SwitchoverTarget: test.target}
		for id := ids.MemberID(1); id <= 3; id++ {
			configuration.Members = append(configuration.Members, topology.Member{ID: id, SyncEligible: true, Retiring: id == test.retiring})
			configuration.CommitSet = append(configuration.CommitSet, topology.Process{Member: id})
		}
		var switchover Switchover
		now := time.Unix(1, 0).Add(test.waited)
		switchover.ObserveConfiguration(time.Unix(1, 0), configuration)
		switchover.ObserveConfiguration(now, configuration)
		change, found := switchover.FindChange(now, configuration, func(process topology.Process) bool { return process.Member != test.unhealthy })
		if found != (test.isCancelled || test.expectedSuccessor != 0) || change.Successor.Member != test.expectedSuccessor || test.isCancelled != (change.Kind == topology.KindCancelSwitchover) {
			t.Errorf("%s: found is %t with %+v, expected successor %d and isCancelled %t", name, found, change, test.expectedSuccessor, test.isCancelled)
		}
	}
}
