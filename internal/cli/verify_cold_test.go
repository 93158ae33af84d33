package cli

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestVerifyCallsAColdObjectUnreadAndNotDamaged(t *testing.T) {
	report := &admin.VerifyReport{Identical: true, Archive: new(admin.ArchiveVerification)}
	report.Archive.Problems = []wire.ArchiveProblem{{IsCold: true}}
	require.ErrorContains(t, checkVerifyReport(report, false), "could not read the archive")
	report.Archive.Problems = append(report.Archive.Problems, wire.ArchiveProblem{})
	require.ErrorContains(t, checkVerifyReport(report, false), "the archive is damaged")
}
