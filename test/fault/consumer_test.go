package fault

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestConsumersKeepTheirCursorsAndHoldsThroughFaults(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoad(t, newTwoSiteTopology(), faults.Options{ConsumerCount: 3})
	c.AwaitStatus("a consumer holds log outside the window", func(status *admin.Status) bool {
		return status.Consumers != nil && status.Consumers.HeldBytes > 0
	})
	primary := c.GetStatus().Primary
	c.Must(c.inject.Kill(primary))
	c.awaitReplacement(primary)
	c.awaitRecords(2 * windowRecords)
	if verdict := c.checkPromises().Verdicts[history.PromiseConsumerResumes-1]; verdict.CheckCount < 3 {
		t.Errorf("the consumers were checked %d times, expected at least once each", verdict.CheckCount)
	}
}

func TestHarnessFindsAPlantedLossOfAConsumersHold(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 3, 1)))
	options := faults.Options{ContextPath: c.GetContextPath(), Rate: recordRate, Connections: 4, RecordBytes: recordBytes, ConsumerCount: 1, ExternalFaults: true}
	session, err := faults.StartSession(c.NewContext(), options)
	c.Must(err)
	_, err = c.NewClient().DeleteConsumer(c.NewContext(), faults.FormatConsumerName(0))
	c.Must(err)
	report, _ := session.Finish(c.NewContext()) // The verdict has the failure.
	verdict := report.Verdicts[history.PromiseConsumerResumes-1]
	if verdict.ViolationCount == 0 {
		t.Errorf("the verdict is %+v, expected a violation", verdict)
	}
}
