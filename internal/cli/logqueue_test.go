package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLoggerCountsTheLinesThatAStalledOutputLoses(t *testing.T) {
	// A bubble cannot start the runtime's signal handling.
	_, stop := startLogger(io.Discard, newTextHandler)
	stop()
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, stop := startLogger(writer, newTextHandler)
		logger.Info("first")
		synctest.Wait()
		for range maxQueuedLogLines + 7 {
			logger.Info("later")
		}
		go func() {
			stop()
			_ = writer.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "count of queued lines", strings.Count(string(output), "msg=later\n"), maxQueuedLogLines)
		require.Equal(t, "count of reports of the loss", strings.Count(string(output), "line_count=7\n"), 1)
	})
}
