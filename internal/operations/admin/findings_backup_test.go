package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestBackupFindingsAreLastWithinTheirSeverity(t *testing.T) {
	sorted := sortFindings([]Finding{
		{Severity: SeverityWarning, Code: "no_backup"}, {Severity: SeverityWarning, Code: "archive_slow"},
		{Severity: SeverityCritical, Code: "no_restorable_backup"},
	})
	require.Equal(t, "the codes", []string{sorted[0].Code, sorted[1].Code, sorted[2].Code},
		[]string{"no_restorable_backup", "archive_slow", "no_backup"})
}
