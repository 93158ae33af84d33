package units

import (
	"fmt"
	"strings"
)

// HasUnit reports whether a size or a duration ends with a unit.
func HasUnit(text string) bool { return strings.Trim(normalizeText(text), "0123456789.") != "" }

// ParseLargeBytes is ParseBytes for an amount of log to keep. It refuses a small
// number without a unit, which is more likely to mean days or gigabytes than bytes.
func ParseLargeBytes(text string) (int64, error) {
	size, err := ParseBytes(text)
	if err == nil && size > 0 && size < MiB && !HasUnit(text) {
		return 0, fmt.Errorf("size %q has no unit, so it would mean %d bytes: write %[2]dGiB, %[2]dMiB or %[2]dB", text, size)
	}
	return size, err
}

// LargeBytes is Bytes with the syntax of ParseLargeBytes.
type LargeBytes int64

// String formats the size without loss of precision.
func (b LargeBytes) String() string {
	text := Bytes(b).String()
	if b != 0 && !HasUnit(text) {
		text += "B"
	}
	return text
}

// Set implements pflag.Value.
func (b *LargeBytes) Set(text string) error {
	size, err := ParseLargeBytes(text)
	if err == nil {
		*b = LargeBytes(size)
	}
	return err
}

// Type implements pflag.Value.
func (LargeBytes) Type() string { return "size" }
