package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Day is 24 hours, regardless of daylight saving time.
const Day = 24 * time.Hour

var (
	daysPattern = regexp.MustCompile(`^(\d{1,24}(?:\.\d{1,24})?)d(?:ays?)?(.*)$`)
	// ambiguousPattern matches a space inside a number, and a final "M", which could also mean
	// months or mebibytes.
	ambiguousPattern = regexp.MustCompile(`[\d.][\s\pZ]+[\d.]|M[\s\pZ]*$`)
	// unitWordPattern matches a number and a unit that ParseDuration lacks.
	unitWordPattern = regexp.MustCompile(
		`(?i)(\d*\.?\d+) *(w|weeks?|hours?|hrs?|minutes?|mins?|seconds?|secs?|milliseconds?)\b`)
)

// AbbreviateDuration rewrites "48 hours", "5min" or "5w" for ParseDuration. That must not change, since every witness applies a change with it.
func AbbreviateDuration(text string) string {
	return unitWordPattern.ReplaceAllStringFunc(text, func(part string) string {
		match := unitWordPattern.FindStringSubmatch(strings.ToLower(part))
		switch number, unit := match[1], match[2]; {
		case unit[0] == 'w':
			weekCount, _ := strconv.ParseFloat(number, 64) // One out of range gives text that is refused.
			return strconv.FormatFloat(7*weekCount, 'f', -1, 64) + "d"
		case strings.HasPrefix(unit, "milli"):
			return number + "ms"
		default:
			return number + unit[:1]
		}
	})
}

// ParseDuration parses a non-negative duration in the syntax of time.ParseDuration, extended with
// spaces and a leading number of days: "250ms", "1h 30m", "7d".
func ParseDuration(text string) (time.Duration, error) {
	remainder := strings.ReplaceAll(normalizeText(text), " ", "")
	days, fits := int64(0), true
	if match := daysPattern.FindStringSubmatch(remainder); match != nil {
		days, fits = scaleDecimal(match[1], int64(Day))
		if remainder = match[2]; remainder == "" {
			remainder = "0"
		}
	}
	duration, err := time.ParseDuration(remainder)
	if err != nil || ambiguousPattern.MatchString(text) || duration < 0 || !fits || days > math.MaxInt64-int64(duration) {
		return 0, fmt.Errorf("invalid duration %q: expected a non-negative number and a unit (ms, s, m, h or d), such as 250ms or 7d, below 292 years", text)
	}
	return time.Duration(days) + duration, nil
}

// Duration is a duration in a configuration file or a flag.
type Duration time.Duration

// String formats the duration without loss of precision, in days if it is a whole number of them.
func (d Duration) String() string {
	if duration := time.Duration(d); duration <= 0 || duration%Day != 0 {
		return duration.String()
	}
	return strconv.FormatInt(int64(d)/int64(Day), 10) + "d"
}

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	duration, err := ParseDuration(AbbreviateDuration(text))
	if err == nil {
		*d = Duration(duration)
	}
	return err
}

// Type implements pflag.Value.
func (Duration) Type() string { return "duration" }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }
