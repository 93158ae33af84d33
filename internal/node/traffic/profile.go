package traffic

import "time"

// Profile holds what differs between the devices that a Scheduler can share.
type Profile struct {
	// A grant has at most quantumDuration of the rate, within these bounds.
	minQuantumBytes, maxQuantumBytes int
	// A delay counts as a queue from minTolerance plus toleratedShare of its baseline.
	minTolerance   time.Duration
	toleratedShare float64
	// A lasting rise of the delay becomes the baseline after one to two baselineWindows.
	baselineWindow time.Duration
	// isBuffered is true if the device accepts bytes long before it has passed them.
	isBuffered bool
}

// The profiles of a host's two schedulers.
var (
	Network = &Profile{
		minQuantumBytes: 16 << 10, maxQuantumBytes: 512 << 10,
		minTolerance: 250 * time.Microsecond, toleratedShare: 0.125, baselineWindow: time.Second, isBuffered: true,
	}
	Disk = &Profile{
		minQuantumBytes: 256 << 10, maxQuantumBytes: 4 << 20,
		minTolerance: 500 * time.Microsecond, toleratedShare: 1, baselineWindow: 4 * time.Second,
	}
)
