package replication

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newConsumerFixture returns an empty log that admits consumers.
func newConsumerFixture(t *testing.T) *kindFixture {
	f := newKindFixture(t)
	f.configuration.HasConsumers = true
	f.startTerm()
	f.runMaintenance()
	return f
}

// changeConsumer returns the code of the refusal, or wire.CodeOK.
func (f *kindFixture) changeConsumer(operation ConsumerOperation) wire.Code {
	code := wire.CodeInternal
	request := &ConsumerRequest{Operation: operation, Name: "billing", Certificate: "owner", Settings: wire.ConsumerSettings{Reset: true}}
	f.node.SubmitConsumerRequest(f.now, request, func(result ConsumerResult) {
		if code = wire.CodeOK; result.Refusal != nil {
			code = result.Refusal.Code
		}
	})
	f.runMaintenance()
	return code
}

func TestLogNeverHasBothWALAndAConsumer(t *testing.T) {
	f := newConsumerFixture(t)
	require.Equal(t, "the creation", f.changeConsumer(ConsumerCreate), wire.CodeOK)
	f.expectAppend(topology.LogKindPostgres, "wal", wire.CodeWrongKind)
	require.Equal(t, "the deletion", f.changeConsumer(ConsumerDelete), wire.CodeOK)
	f.expectAppend(topology.LogKindPostgres, "wal", wire.CodeUnavailable)
	require.Equal(t, "a creation while the kind is proposed", f.changeConsumer(ConsumerCreate), wire.CodeWrongKind)
}

func TestResetsCannotGrowALogWithoutRecords(t *testing.T) {
	t.Run("resets", func(t *testing.T) { repeatUntilRefused(t, ConsumerCreate) })
	t.Run("deletions and creations", func(t *testing.T) { repeatUntilRefused(t, ConsumerDelete, ConsumerCreate) })
}

func repeatUntilRefused(t *testing.T, operations ...ConsumerOperation) {
	f := newConsumerFixture(t)
	for f.changeConsumer(ConsumerCreate) == wire.CodeOK {
		if end := f.log.GetState().End.Position; end > 2*maxEmptyLogBytes {
			t.Fatalf("the log has %d bytes and no record, and still takes resets", end)
		}
		for _, operation := range slices.Repeat(operations, 1000) {
			request := &ConsumerRequest{Operation: operation, Name: "billing", Certificate: "owner", Settings: wire.ConsumerSettings{Reset: true}}
			f.node.SubmitConsumerRequest(f.now, request, func(ConsumerResult) {})
		}
	}
	require.Equal(t, "a further reset", f.changeConsumer(ConsumerCreate), wire.CodeTooLarge)
	f.expectAppend(topology.LogKindUnknown, "record", wire.CodeOK)
	require.Equal(t, "a reset after the first record", f.changeConsumer(ConsumerCreate), wire.CodeOK)
}
