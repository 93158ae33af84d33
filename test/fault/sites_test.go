package fault

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestSiteLosesItsDisksWithoutLosingAWrite(t *testing.T) {
	t.Parallel()
	description := newTopology(newSite("main", 1, 1), newSite("east", 1, 1), newSite("west", 1, 1))
	description.Policy.SyncStandbys, description.Policy.SyncSites = 1, 2
	c := startClusterWithLoad(t, description, faults.Options{LogCount: 2})
	require.NoError(t, c.inject.LoseSite(c.NewContext(), "main", faults.SiteWiped))
	require.NoError(t, c.inject.RestoreAll())
	c.checkPromises()
}
