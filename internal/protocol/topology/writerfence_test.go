package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestWriterTokensOfOneEpochDiffer(t *testing.T) {
	tokens := map[ids.WriterToken]bool{}
	for _, configuration := range []Configuration{{Cluster: "a"}, {Cluster: "b"}, {Cluster: "a", Log: 1}} {
		for _, request := range []ids.RequestID{"first", "second"} {
			token := configuration.NewWriterToken(7, request)
			parsed, err := ids.ParseWriterToken(token.String())
			require.NoError(t, err)
			require.Equal(t, "the parsed token", parsed, token)
			tokens[token] = true
		}
	}
	require.Equal(t, "the number of different tokens", len(tokens), 6)
}

func TestWriterFenceAndPostgresExcludeEachOther(t *testing.T) {
	fenced := Configuration{LogKind: LogKindRecords, WriterFence: WriterFence{IsSet: true}}
	require.ErrorContains(t, setLogKind(fenced.clone(), Change{LogKind: LogKindPostgres}), "has a writer fence")
	require.ErrorContains(t, setDatabase(fenced.clone(), Change{Database: &Database{}}), "has a writer fence")
	for _, configuration := range []Configuration{{LogKind: LogKindPostgres}, {LogKind: LogKindRecords, Database: &Database{}}, {}} {
		require.ErrorContains(t, fenceWriters(&configuration, Change{}), "PostgreSQL WAL")
	}
}
