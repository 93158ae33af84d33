// Package units parses and formats the sizes and durations of configuration files and flags.
package units

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// Binary size units.
const (
	KiB = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

var sizePattern = regexp.MustCompile(`^((?:\d{1,24}(?:\.\d{1,24})?)|\.\d{1,24})\s*([a-z]*)$`)

// sizeUnits follows dd(1): a bare prefix is binary, and only kB, MB, GB and TB are decimal.
var sizeUnits = map[string]int64{
	"": 1, "b": 1, "byte": 1, "bytes": 1,
	"k": KiB, "ki": KiB, "kib": KiB, "kb": 1e3,
	"m": MiB, "mi": MiB, "mib": MiB, "mb": 1e6,
	"g": GiB, "gi": GiB, "gib": GiB, "gb": 1e9,
	"t": TiB, "ti": TiB, "tib": TiB, "tb": 1e12,
}

// ParseBytes parses a non-negative size such as "4096", "1gb" (10^9) or "1.5 GiB" (1.5 * 2^30),
// ignoring case. A fraction of a byte is rounded down.
func ParseBytes(text string) (int64, error) {
	match := sizePattern.FindStringSubmatch(normalizeText(text))
	if match == nil {
		return 0, fmt.Errorf("invalid size %q: expected a non-negative number and a unit, such as 512MiB or 1.5GB", text)
	}
	unit, known := sizeUnits[match[2]]
	if !known {
		return 0, fmt.Errorf("invalid size %q: unknown unit %q, expected B, KiB, MiB, GiB, TiB, kB, MB, GB or TB", text, match[2])
	}
	size, fits := scaleDecimal(match[1], unit)
	if !fits {
		return 0, fmt.Errorf("invalid size %q: must be below 8 EiB", text)
	}
	return size, nil
}

// FormatBytes formats size for display in binary units with at most one decimal: "1.5 GiB".
func FormatBytes(size int64) string {
	value, unit := float64(size), "B"
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if max(value, -value) < 1023.95 {
			break
		}
		value, unit = value/1024, larger
	}
	return strings.TrimSuffix(strconv.FormatFloat(value, 'f', 1, 64), ".0") + " " + unit
}

// Bytes is a size in a configuration file or a flag.
type Bytes int64

// String formats the size without loss of precision, unlike FormatBytes.
func (b Bytes) String() string {
	for _, unit := range []string{"TiB", "GiB", "MiB", "KiB", "TB", "GB", "MB", "kB"} {
		if factor := sizeUnits[strings.ToLower(unit)]; b != 0 && int64(b)%factor == 0 {
			return strconv.FormatInt(int64(b)/factor, 10) + unit
		}
	}
	return strconv.FormatInt(int64(b), 10)
}

// Set implements pflag.Value.
func (b *Bytes) Set(text string) error {
	size, err := ParseBytes(text)
	if err == nil {
		*b = Bytes(size)
	}
	return err
}

// Type implements pflag.Value.
func (Bytes) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error { return b.Set(string(text)) }

// normalizeText lowers the case and replaces Unicode white space, which pasted text often contains.
func normalizeText(text string) string {
	return strings.Join(strings.Fields(strings.ToLower(text)), " ")
}

// scaleDecimal multiplies a valid decimal number by unit exactly, rounding down.
func scaleDecimal(number string, unit int64) (product int64, fits bool) {
	value, _ := new(big.Rat).SetString(number)
	value.Mul(value, big.NewRat(unit, 1))
	quotient := new(big.Int).Quo(value.Num(), value.Denom())
	return quotient.Int64(), quotient.IsInt64()
}
