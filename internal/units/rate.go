package units

import (
	"fmt"
	"strings"
)

// Rate is a number of bytes per second that implements pflag.Value.
type Rate int64

// Set parses a rate in bytes ("10MB/s", "10MiB") or bits ("100mbit", "1Gbps").
func (r *Rate) Set(text string) error {
	size, divisor := strings.TrimSuffix(strings.TrimSpace(normalizeText(text)), "/s"), int64(1)
	for _, suffix := range []string{"bit", "bps"} {
		if prefix, isBits := strings.CutSuffix(size, suffix); isBits {
			size, divisor = prefix+"b", 8
		}
	}
	count, err := ParseBytes(size)
	if err != nil {
		return fmt.Errorf("invalid rate %q; expected a value such as 10MB/s or 100mbit", text)
	}
	*r = Rate((count + divisor - 1) / divisor)
	return nil
}

func (r Rate) String() string {
	if r == 0 {
		return "0"
	}
	return Bytes(r).String() + "/s"
}

// Type implements pflag.Value.
func (Rate) Type() string { return "rate" }
