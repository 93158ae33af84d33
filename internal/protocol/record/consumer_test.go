package record

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func listSampleConsumers() (consumers []Consumer) {
	for nameBytes := 1; nameBytes <= 63; nameBytes++ { // The last piece has every length.
		consumers = append(consumers, Consumer{
			Name: strings.Repeat("n", nameBytes), Owner: strings.Repeat("o", 63*(nameBytes%2)), ID: 1 << 50, NextOffset: 7, Term: 1 << 41,
			IsHoldDropped: nameBytes%3 == 0, IsDeleted: nameBytes%5 == 0,
		})
	}
	return consumers
}

func TestConsumerEntriesHaveNoPayloadAndDecode(t *testing.T) {
	body := make([]byte, HeaderSize)
	for _, consumer := range listSampleConsumers() {
		body, _ = consumer.AppendEntries(body)
	}
	var decoder ConsumerDecoder
	var decoded []Consumer
	for entry, err := range Seal(body, Header{Kind: KindRecords}).Entries() {
		require.NoError(t, err)
		if !entry.IsConsumerPiece() || len(entry.Payload) > 0 {
			t.Fatalf("a released reader would not skip %+v", entry)
		}
		consumer, isComplete, err := decoder.AddPiece(&entry)
		if require.NoError(t, err); isComplete {
			decoded = append(decoded, consumer)
		}
	}
	require.Equal(t, "consumers", decoded, listSampleConsumers())
}

func TestCheckpointCarriesConsumers(t *testing.T) {
	for _, producers := range [][]Producer{nil, {{ID: ids.ProducerID{1}, Appends: []ProducerAppend{{Sequence: 1}}}}} {
		checkpoint := Checkpoint{Producers: producers, Consumers: listSampleConsumers()}
		readConsumers := func(body []byte) ([]Consumer, error) {
			reader := NewCheckpointReader(body)
			for reader.HasProducer() {
				if err := reader.ReadProducer(new(Producer)); err != nil {
					return nil, err
				}
			}
			return reader.Consumers, nil
		}
		body := checkpoint.AppendTo(nil)
		consumers, err := readConsumers(body)
		require.NoError(t, err)
		require.Equal(t, "consumers", consumers, checkpoint.Consumers)
		if _, err := readConsumers(body[:len(body)-1]); err == nil {
			t.Error("a checkpoint that ends inside a consumer was accepted")
		}
	}
}
