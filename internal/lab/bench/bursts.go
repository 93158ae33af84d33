package bench

import (
	"fmt"
	"math"
	"time"
)

// Bursts makes an open loop uneven. Each Period starts with a burst of rate, as
// from a batch job. Its second half starts with a burst of size, as from the
// page images after a checkpoint. The zero value has no bursts.
type Bursts struct {
	// Length is the duration of each burst, at most half of Period.
	Period, Length time.Duration
	// RateFactor is the rate in a burst, as a multiple of the rate outside.
	RateFactor float64
	// Size is the size of every record in a burst of size.
	Size Size
}

// DefaultBursts turns 40 MB/s of 1 KiB records into peaks of 140 and 280 MB/s.
var DefaultBursts = Bursts{Period: 2 * time.Second, Length: 100 * time.Millisecond, RateFactor: 4, Size: pageBytes}

func (b Bursts) validate() error {
	switch {
	case b.Length <= 0 || b.Length > b.Period/2:
		return fmt.Errorf("burst length is %v, expected more than 0 and at most half of the period, %v", b.Length, b.Period)
	case b.RateFactor < 1 || math.IsNaN(b.RateFactor) || math.IsInf(b.RateFactor, 0):
		return fmt.Errorf("burst factor is %g, expected at least 1", b.RateFactor)
	case b.Size < headerBytes:
		return fmt.Errorf("burst size is %s, expected at least %d bytes", &b.Size, headerBytes)
	}
	return nil
}

// getDueTime moves an append from its time in an even schedule. Each period keeps its appends.
func (b Bursts) getDueTime(even time.Duration) time.Duration {
	if b.Period == 0 {
		return even
	}
	// The load counts in nanoseconds at the rate outside a burst.
	burstLoad := float64(b.Length) * b.RateFactor
	load := float64(even%b.Period) / float64(b.Period) * (burstLoad + float64(b.Period-b.Length))
	start := even.Truncate(b.Period)
	if load < burstLoad {
		return start + time.Duration(load/b.RateFactor)
	}
	return start + b.Length + time.Duration(load-burstLoad)
}

func (b Bursts) isInSizeBurst(due time.Duration) bool {
	return b.Period > 0 && (due+b.Period/2)%b.Period < b.Length
}
