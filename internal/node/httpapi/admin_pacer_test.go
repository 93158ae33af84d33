package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestDigestIsPacedOnlyWhileTheLogGrows(t *testing.T) {
	for growthBytes, expected := range map[ids.Position]time.Duration{0: 0, 1: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			end := ids.Position(1000)
			pacer := &digestPacer{getLogEnd: func() ids.Position { return end }}
			pacer.observeLog()
			pace, started := pacer.newPaceFunction(t.Context(), 4*busyStepBytes), time.Now()
			for range 16 {
				end += growthBytes
				if stepBytes, err := pace(busyStepBytes); err != nil || (stepBytes > 0) != (growthBytes > 0) {
					t.Fatalf("growth of %d bytes: unexpected step of %d bytes, error %v", growthBytes, stepBytes, err)
				}
			}
			if actual := time.Since(started); actual != expected {
				t.Errorf("growth of %d bytes: expected 16 steps to take %s, actual %s", growthBytes, expected, actual)
			}
		})
	}
}
