package topology

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestSelectionAcrossSitesFindsASetWheneverOneExists(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var candidates []string
		for range random.IntN(7) {
			candidates = append(candidates, string(rune('a'+random.IntN(4))))
		}
		count, siteCount, exists := random.IntN(4), 1+random.IntN(3), false
		for subset := range uint(1) << len(candidates) {
			sites := map[string]bool{"a": true}
			for index, site := range candidates {
				if subset>>index&1 == 1 {
					sites[site] = true
				}
			}
			exists = exists || bits.OnesCount(subset) == count && len(sites) >= siteCount
		}
		selected, isComplete := SelectAcrossSites(candidates, func(site string) string { return site }, count, SiteSet{"a"}, siteCount)
		if isComplete != exists {
			t.Fatalf("%d of %v in %d sites: selected %v, and isComplete is %t", count, candidates, siteCount, selected, isComplete)
		}
	}
}

func TestDefaultSyncSitesEqualsAPolicyWithoutTheKey(t *testing.T) {
	policy := NewPolicy(HistoryWindow{UntilTrim: true})
	require.NoError(t, policy.SetSyncSites(1))
	require.Equal(t, "the policy", policy, NewPolicy(HistoryWindow{UntilTrim: true}))
}

func TestMemberLeavesOnlyOnceItsLogIsInEnoughSites(t *testing.T) {
	current := newRunningConfiguration(t)
	current.Policy.SyncSites = 2
	leaving := current.FindMemberByName("east-1")
	leaving.Retiring = true
	mayLeave := func(westFirst uint64, isSilent bool) bool {
		var copies []Copy
		for id, first := range []uint64{0, 0, 0, 0, westFirst} {
			end := ids.Point{Position: 1000, Offset: 1000}
			copies = append(copies, Copy{
				Member: ids.MemberID(id + 1), Epoch: current.Epoch, Saved: end, IsCurrent: id != 3, IsSilent: id == 3 && isSilent,
				Ranges: ids.RangeSet{{First: ids.Point{Position: ids.Position(first), Offset: ids.Offset(first)}, End: end}},
			})
		}
		return current.MayLeave(leaving, copies, ids.UnboundedPoint, 4)
	}
	for _, isSilent := range []bool{false, true} {
		require.Equal(t, "whether it may leave while only main has the history", mayLeave(900, isSilent), false)
		require.Equal(t, "whether it may leave once west has it too", mayLeave(0, isSilent), true)
	}
}
