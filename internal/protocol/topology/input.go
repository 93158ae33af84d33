package topology

import (
	"net"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/units"
)

// These functions precede a Change, so Apply stays the same for every release.

var (
	durationKeys = []string{failureTimeoutKey, "sync_timeout", "history_age", "archive_interval", "archive_age", "recovery_window"}
	policyWords  = []string{"none", "forever", "gap", "refuse", "true", "false"}
)

// NormalizePolicyValue returns an operator's value for key in the spelling that Apply accepts.
func NormalizePolicyValue(key, value string) (string, error) {
	switch word := strings.ToLower(strings.TrimSpace(value)); {
	case slices.Contains(policyWords, word):
		return word, nil
	case slices.Contains(durationKeys, key):
		return units.AbbreviateDuration(value), nil
	case key == "archive_url" && (strings.Contains(value+"/", " /") || strings.Contains(value, "/ ")):
		return "", Refuse("archive_url has a space at the start or the end of a name; remove it, or write it as %%20")
	}
	return value, nil
}

// CheckPortSpelling refuses a port such as 07400, by which one address would pass for two.
func CheckPortSpelling(address string) error {
	if _, port, err := net.SplitHostPort(address); err == nil && strings.HasPrefix(port, "0") && port != "0" {
		return Refuse("address %.80q must have no zero before its port", address)
	}
	return nil
}
