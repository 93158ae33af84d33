package topology

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestOverrideCutsTheInheritedLog(t *testing.T) {
	early, fork, late := makeReport(4, 100).End, makeReport(4, 500).End, makeReport(4, 900).End
	makeArchive := func(end ids.Point) Archive {
		return Archive{
			FormerAncestors: []Ancestor{{"first", early}, {"second", end}}, Ancestors: []Ancestor{{"third", end}},
			InheritedAges: []InheritedAge{{early, time.Hour}, {end, time.Minute}},
		}
	}
	current := newRunningConfiguration(t)
	current.Archive = makeArchive(late)
	next, err := Apply(current, completeChange(current, Change{Kind: KindAllowDataLoss, Evidence: &Evidence{Reports: []Report{makeReport(4, 500)}}}))
	require.NoError(t, err)
	require.Equal(t, "archive after the override", next.Archive, makeArchive(fork))
	require.Equal(t, "archive before the override", current.Archive, makeArchive(late))
}
