package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
)

// countRequests returns the lines in output, and the requests that they account for by "CERTIFICATE ACTION LOG".
func countRequests(t *testing.T, output *bytes.Buffer) (lineCount int, counts map[string]int) {
	counts = map[string]int{}
	for line := range bytes.Lines(output.Bytes()) {
		var entry struct {
			Certificate, Action, Log string
			CountsByLog              map[string]int `json:"counts_by_log"`
		}
		require.NoError(t, json.Unmarshal(line, &entry))
		if entry.CountsByLog == nil {
			entry.CountsByLog = map[string]int{entry.Log: 1}
		}
		for logName, count := range entry.CountsByLog {
			counts[entry.Certificate+" "+entry.Action+" "+logName] += count
		}
		lineCount++
	}
	output.Reset()
	return lineCount, counts
}

func TestFloodIsSummarizedAndHidesNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		trail := New(slog.New(slog.NewJSONHandler(&output, &slog.HandlerOptions{Level: slog.LevelError})))
		flooder := &pki.Identity{Name: "flooder"}
		for range 2 {
			for range 10_000 {
				trail.Record(flooder, ActionRead, "lab")
			}
			trail.Record(flooder, ActionRead, "pharmacy")
			trail.Record(flooder, ActionFence, "lab")
			trail.Record(&pki.Identity{Name: "other"}, ActionRead, "lab")
			time.Sleep(interval)
			synctest.Wait()
			lineCount, counts := countRequests(t, &output)
			require.Equal(t, "lines", lineCount, maxEntriesPerInterval+3)
			require.Equal(t, "requests", fmt.Sprint(counts),
				"map[flooder fence lab:1 flooder read lab:10000 flooder read pharmacy:1 other read lab:1]")
		}
	})
}

func TestNamesOfUnknownLogsTakeBoundedMemory(t *testing.T) {
	var output bytes.Buffer
	trail := New(slog.New(slog.NewJSONHandler(&output, nil)))
	for index := range maxEntriesPerInterval + maxCountedLogs + 7 {
		trail.Record(&pki.Identity{Name: "scanner"}, ActionRefusal, fmt.Sprint("log-", index))
	}
	trail.Flush()
	lineCount, counts := countRequests(t, &output)
	require.Equal(t, "lines", lineCount, maxEntriesPerInterval+maxCountedLogs/maxLogsPerSummary+1)
	require.Equal(t, "requests without a name", counts["scanner refusal "+otherLogs], 7)
}
