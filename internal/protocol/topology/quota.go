package topology

import "github.com/epochlog/epochlog/internal/units"

// validateQuotas refuses the limits under which a log could never accept writes again.
func (p Policy) validateQuotas() error {
	const minWriteRate = 1 << 10
	switch {
	case p.MaxWriteRate != 0 && p.MaxWriteRate < minWriteRate:
		return Refuse("max_write_rate is %d bytes a second, expected at least 1KiB, or 0 for no limit", p.MaxWriteRate)
	case p.MaxBytes == 0:
		return nil
	case p.MaxBytes < 2*p.SegmentBytes:
		return Refuse("max_bytes is %v, expected 0 or at least twice segment_bytes, which is %v, "+
			"because log is released in whole segments; raise max_bytes or lower segment_bytes",
			units.LargeBytes(p.MaxBytes), units.Bytes(p.SegmentBytes))
	case p.History.Bytes > p.MaxBytes-p.SegmentBytes:
		return Refuse("max_bytes is %v, expected 0 or at least history_bytes (%v) plus segment_bytes (%v), or writes would stop "+
			"before the window releases any log; raise max_bytes or shorten the window",
			units.LargeBytes(p.MaxBytes), units.LargeBytes(p.History.Bytes), units.Bytes(p.SegmentBytes))
	}
	return nil
}
