package cli

import (
	"errors"
	"runtime"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/cli/framing"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// emptyLines is an endless input.
type emptyLines struct{}

func (emptyLines) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = '\n'
	}
	return len(buffer), nil
}

func TestAtomicAppendRefusesEndlessInputWithBoundedMemory(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := (&appendJob{format: framing.Lines, isAtomic: true}).submitInput(emptyLines{})
	runtime.ReadMemStats(&after)
	// The total includes each smaller buffer that the payload outgrew.
	if allocatedBytes, limit := after.TotalAlloc-before.TotalAlloc, uint64(8*record.MaxPayloadBytes); !errors.Is(err, client.ErrRefused) || allocatedBytes > limit {
		t.Fatalf("error is %v after allocating %d bytes, expected a refusal within %d", err, allocatedBytes, limit)
	}
}
