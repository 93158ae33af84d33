package fault

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestWritersTakeOverAcrossAFailover(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoad(t, newTopology(newSite("main", 4, 3)), faults.Options{FencesWriters: true})
	fenced := c.ForLog("faults-fenced")
	c.Must(c.session.WaitForTakeovers(c.NewContext(), 3))
	primary := fenced.AwaitStatus("the log is writable", func(status *admin.Status) bool { return status.Writable }).Primary
	c.Must(c.inject.Kill(primary))
	fenced.AwaitStatus("the log has failed over", func(status *admin.Status) bool { return status.Writable && status.Primary != primary })
	c.Must(c.session.WaitForTakeovers(c.NewContext(), 3))
	c.Must(c.inject.RestoreAll())
	if report := c.checkPromises(); report.Verdicts[history.PromiseWriterFenced-1].CheckCount == 0 {
		t.Error("the run made no check of the writer fence")
	}
}
