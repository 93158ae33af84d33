package logkind

import (
	"cmp"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestGuardAdmitsOnlyWritersOfTheLogsKind(t *testing.T) {
	const unknown, records, postgres = topology.LogKindUnknown, topology.LogKindRecords, topology.LogKindPostgres
	for name, test := range map[string]struct {
		committed, found, writer topology.LogKind
		isLogEmpty               bool
		expectedCode             wire.Code
		expectedPending          topology.LogKind
	}{
		"writer of records":         {records, unknown, unknown, false, wire.CodeOK, unknown},
		"receiver of WAL":           {postgres, unknown, postgres, false, wire.CodeOK, unknown},
		"writer on WAL":             {postgres, unknown, unknown, true, wire.CodeWrongKind, unknown},
		"receiver on records":       {records, unknown, postgres, false, wire.CodeWrongKind, unknown},
		"receiver on an empty log":  {records, unknown, postgres, true, wire.CodeUnavailable, postgres},
		"writer on classified WAL":  {unknown, postgres, unknown, false, wire.CodeWrongKind, postgres},
		"receiver on a damaged log": {unknown, unknown, postgres, false, wire.CodeUnavailable, unknown},
	} {
		t.Run(name, func(t *testing.T) {
			var guard Guard
			require.Equal(t, "first ReviewKind", guard.ReviewKind(test.committed), test.committed == unknown)
			require.Equal(t, "second ReviewKind", guard.ReviewKind(test.committed), false)
			guard.FinishClassification(test.committed, test.found)
			refusal := guard.CheckWriter(test.committed, test.writer, func() bool { return test.isLogEmpty })
			require.Equal(t, "code", cmp.Or(refusal, &wire.Error{Code: wire.CodeOK}).Code, test.expectedCode)
			require.Equal(t, "pending kind", guard.GetPendingKind(), test.expectedPending)
			guard.ReviewKind(test.expectedPending)
			require.Equal(t, "pending kind after its commit", guard.GetPendingKind(), unknown)
		})
	}
}
