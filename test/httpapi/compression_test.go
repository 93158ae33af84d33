package httpapi_test

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestCompressionShrinksOnlyTheCopyForAnotherSite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology()) // Two synchronous standbys, and east-1.
	// A candidate for the commit set gets uncompressed log, and one slow flush can make it one.
	cluster.MustRun("", "standby", "set", "east-1", "sync_eligible", "false")
	input := strings.Repeat(strings.Repeat("a record that compresses well;", 100)+"\n", 2000)
	countSentBytes := func() (count float64) {
		for line := range strings.Lines(callProcess(t, cluster, "main-1", http.MethodGet, "/metrics", "").body) {
			_, _ = fmt.Sscanf(line, "epochlog_replication_bytes_total %g", &count) // Other lines do not match.
		}
		return count
	}
	for round, isOn := range []bool{true, false} {
		cluster.MustRun("", "policy", "set", "wan_compression", strconv.FormatBool(isOn))
		before := countSentBytes()
		cluster.MustRun(input, "append")
		clustertest.WaitUntil(t, func() error {
			if output := cluster.Run("", "read", "--node", "east-1").Stdout; output != strings.Repeat(input, round+1) {
				return fmt.Errorf("east-1 returned %d bytes, expected the %d that were appended", len(output), (round+1)*len(input))
			}
			return nil
		})
		expected := map[bool]float64{true: 2, false: 3}[isOn]
		if copyCount := (countSentBytes() - before) / float64(len(input)); math.Round(copyCount) != expected {
			t.Errorf("with wan_compression %v the primary sent %.2f copies of the input, expected %v", isOn, copyCount, expected)
		}
	}
}
