package wire

// DiskGrowth is how some logs fill a disk. A log that releases as much as it gets adds nothing.
type DiskGrowth struct {
	// BytesPerSecond is the write rate of the logs that nothing bounds: they have a hold, or no limited window.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	// WindowBytesPerSecond is that of the logs whose windows are not full yet, and WindowBytes what those windows still take.
	WindowBytesPerSecond int64 `json:"window_bytes_per_second,omitempty"`
	WindowBytes          int64 `json:"window_bytes,omitempty"`
}

// Add returns g plus factor times other.
func (g DiskGrowth) Add(other DiskGrowth, factor int64) DiskGrowth {
	return DiskGrowth{
		g.BytesPerSecond + factor*other.BytesPerSecond,
		g.WindowBytesPerSecond + factor*other.WindowBytesPerSecond, g.WindowBytes + factor*other.WindowBytes,
	}
}

// EstimateFillSeconds returns when these logs, and one that grows by ownRate, which is positive, have taken freeBytes.
func (g DiskGrowth) EstimateFillSeconds(freeBytes int64, ownRate float64) float64 {
	rate := ownRate + float64(g.BytesPerSecond)
	return max(0, float64(freeBytes)/(rate+float64(g.WindowBytesPerSecond)), float64(freeBytes-g.WindowBytes)/rate)
}
