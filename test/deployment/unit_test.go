package deployment

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestUnitReadsThePasswordFileThatTheDocsName(t *testing.T) {
	unit, err := os.ReadFile("../../packaging/epochlog@.service.in")
	require.NoError(t, err)
	page, err := os.ReadFile("../../docs/operating/postgres.md")
	require.NoError(t, err)
	home := regexp.MustCompile(`(?m)^Environment=HOME=(.*)$`).FindSubmatch(unit)
	if home == nil || !strings.Contains(string(page), "`"+string(home[1])+"/.pgpass`") {
		t.Fatalf("the unit sets HOME with %q, expected the directory of the .pgpass in docs/operating/postgres.md", home)
	}
}
