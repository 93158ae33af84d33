package topology

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/units"
)

// failureTimeoutKey is the one policy key that belongs to the cluster.
const failureTimeoutKey = "failure_timeout"

const maxSyncStandbys = 8

// PolicyKeys lists the keys that KindSetPolicy accepts.
var PolicyKeys = []string{
	"sync_standbys", "sync_sites", "sync_timeout", failureTimeoutKey, "history_bytes", "history_age",
	"history_until_trim", "max_hold_bytes", "max_record_bytes", "segment_bytes", "wan_compression", "site_relay",
	"archive_url", "archive_interval", "archive_age", "archive_on_full", "archive_key", "recovery_window",
	"automatic_relay", "max_write_rate", "max_bytes", "automatic_switchover",
}

// Validate checks that every setting is within its range.
func (p Policy) Validate() error {
	for _, err := range []error{
		checkRange("sync_standbys", p.SyncStandbys, 0, maxSyncStandbys),
		p.validateSyncSites(),
		checkRange("sync_timeout", p.SyncTimeout, 10*time.Millisecond, 10*time.Minute),
		checkRange("max_hold_bytes", units.Bytes(p.MaxHoldBytes), 0, 1<<60),
		checkRange("max_record_bytes", units.Bytes(p.MaxRecordBytes), 1, record.MaxRecordBytes),
		checkRange("segment_bytes", units.Bytes(p.SegmentBytes), 1<<10, 1<<30),
		p.Archive.validate(),
		p.validateQuotas(),
	} {
		if err != nil {
			return err
		}
	}
	return p.History.Validate()
}

// ValidateFailureTimeout checks the value of Cluster.FailureTimeout.
func ValidateFailureTimeout(timeout time.Duration) error {
	return checkRange(failureTimeoutKey, timeout, 200*time.Millisecond, 10*time.Minute)
}

func checkRange[T ~int | ~int64](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return Refuse("%s is %v, but must be from %v to %v", key, value, minimum, maximum)
	}
	return nil
}

// Validate checks that exactly one field is set.
func (w HistoryWindow) Validate() error {
	if w.Bytes > 0 && w == (HistoryWindow{Bytes: w.Bytes}) || w.Age > 0 && w == (HistoryWindow{Age: w.Age}) || w == (HistoryWindow{UntilTrim: true}) {
		return nil
	}
	return Refuse("the history window needs exactly one of history_bytes (positive), history_age (positive) and history_until_trim (true)")
}

// ParseHistoryWindow reads a size, a duration or "until_trim". A value such as
// "30m" is a duration, and "30M", which could also mean months, is refused,
// as is a number without a unit.
func ParseHistoryWindow(text string) (HistoryWindow, error) {
	var window HistoryWindow
	if text == "until_trim" {
		window.UntilTrim = true
	} else if age, err := units.ParseDuration(text); err == nil {
		window.Age = age
	} else if window.Bytes, err = units.ParseBytes(text); err != nil || strings.HasSuffix(strings.TrimSpace(text), "M") || !units.HasUnit(text) {
		return window, Refuse("history %q must be a size with its unit (500GiB), a duration with its unit (7d) or until_trim", text)
	}
	return window, window.Validate()
}

func setPolicy(c *View, change Change) error {
	if change.Key != failureTimeoutKey {
		return setLogPolicy(c, change)
	}
	timeout, err := units.ParseDuration(change.Value)
	switch {
	case err != nil:
		return refusePolicyValue(change.Key, change.Value, err)
	case timeout == c.FailureTimeout:
		return ErrAlreadyDone
	}
	c.FailureTimeout = timeout
	return ValidateFailureTimeout(timeout)
}

func refusePolicyValue(key, value string, cause error) error {
	if key == "archive_key" { // The value may be the secret itself.
		return Refuse("cannot set policy key %q: %v", key, cause)
	}
	return Refuse("cannot set policy key %q to %q: %v", key, value, cause)
}

// isSameSetting reports whether each of two policy keys replaces the value of the other.
func isSameSetting(left, right string) bool {
	return left == right || strings.HasPrefix(left, "history_") && strings.HasPrefix(right, "history_")
}

func setLogPolicy(c *View, change Change) error {
	if change.Key == "archive_url" {
		return c.requestArchiveURL(change)
	}
	previous := c.Policy
	if err := c.Policy.setValue(change.Key, change.Value); err != nil {
		return refusePolicyValue(change.Key, change.Value, err)
	}
	if c.Policy.Archive.KeyID == "" {
		c.Archive.PlaintextEnd = nil
	}
	if normal := previous.GetNormalSyncStandbys(); change.IsTemporary && c.Policy.SyncStandbys < normal {
		c.Policy.NormalSyncStandbys = normal
	}
	if err := c.Policy.Validate(); err != nil {
		return err
	}
	if err := c.checkHistoryWindow(); err != nil {
		return err
	}
	if err := c.checkRecordLimit(); err != nil {
		return err
	}
	if c.Policy == previous {
		return ErrAlreadyDone
	}
	count := min(c.countCommitSetCandidates(), c.CountEligibleNodes()) // A replica on a leaving node may not be retiring yet.
	if c.Policy.SyncStandbys > previous.SyncStandbys && count <= c.Policy.SyncStandbys {
		if count < c.CountEligibleNodes() && !c.GetPlacement().IsAll {
			return Refuse("the primary and sync_standbys = %d need %d active replicas on sync_eligible data nodes, and there are %d; "+
				"first run `epochlog log place %s --replicas SITE=COUNT,... --wait`", c.Policy.SyncStandbys, c.Policy.SyncStandbys+1, count, c.Name)
		}
		return Refuse("the primary and sync_standbys = %d need %d active sync_eligible data nodes, and there are %d", c.Policy.SyncStandbys, c.Policy.SyncStandbys+1, count)
	}
	if c.Policy.SyncSites > previous.SyncSites {
		return c.checkRaisedSyncSites()
	}
	if c.Policy.SyncStandbys > previous.SyncStandbys && !c.GetPlacement().IsAll {
		return c.Placement.validateSites(c.CountNodesBySite(), c.Policy)
	}
	if c.Policy.SyncStandbys == 0 && previous.SyncStandbys > 0 && c.FindMember(c.Primary().Member).Retiring {
		return Refuse("the primary is being removed, and needs a synchronous standby to hand over to")
	}
	// The only survivor of an override has no such standby, and must be able to accept writes.
	hasStandby := slices.ContainsFunc(c.CommitSet[1:], func(process Process) bool { return process.Boot != "" })
	if primary := c.FindMember(c.Primary().Member); c.Policy.SyncStandbys == 0 && previous.SyncStandbys > 0 && !primary.SyncEligible && hasStandby {
		return Refuse("primary %s has sync_eligible = false, and needs a synchronous standby to hand over to; "+
			"wait for its switchover, or run `epochlog standby set %[1]s sync_eligible true` first", primary.Name)
	}
	c.clearUnusableSwitchoverTarget()
	return nil
}

func (p *Policy) setValue(key, value string) (err error) {
	if strings.HasPrefix(key, "history_") {
		p.History = HistoryWindow{}
	}
	switch key {
	case "sync_standbys":
		p.NormalSyncStandbys = 0
		if p.SyncStandbys, err = strconv.Atoi(value); err != nil {
			return Refuse("expected an integer")
		}
	case "sync_sites":
		count, err := strconv.Atoi(value)
		if err != nil {
			return Refuse("expected an integer")
		}
		return p.SetSyncSites(count)
	case "sync_timeout":
		p.SyncTimeout, err = units.ParseDuration(value)
	case "history_bytes":
		p.History.Bytes, err = units.ParseLargeBytes(value)
	case "history_age":
		p.History.Age, err = units.ParseDuration(value)
	case "history_until_trim":
		if p.History.UntilTrim, _ = strconv.ParseBool(value); !p.History.UntilTrim {
			return Refuse("expected true; to turn it off, set history_bytes or history_age")
		}
	case "max_hold_bytes":
		p.MaxHoldBytes, err = units.ParseLargeBytes(value)
	case "max_write_rate":
		p.MaxWriteRate, err = units.ParseLargeBytes(strings.TrimSuffix(value, "/s"))
	case "max_bytes":
		p.MaxBytes, err = units.ParseLargeBytes(value)
	case "max_record_bytes":
		p.MaxRecordBytes, err = units.ParseBytes(value)
	case "segment_bytes":
		p.SegmentBytes, err = units.ParseBytes(value)
	case "wan_compression":
		p.WANCompression, err = parseSwitch(value)
	case "site_relay":
		p.SiteRelay, err = parseSwitch(value)
	case "automatic_switchover":
		p.AutomaticSwitchover, err = parseSwitch(value)
	case "automatic_relay":
		var isOn bool
		isOn, err = parseSwitch(value)
		p.ForbidsAutomaticRelay = !isOn
	case "archive_url", "archive_interval", "archive_age", "archive_on_full", "archive_key", "recovery_window":
		err = p.Archive.SetValue(key, value)
	default:
		return Refuse("unknown key; expected one of %s", strings.Join(PolicyKeys, ", "))
	}
	return err
}

func parseSwitch(value string) (bool, error) {
	isOn, err := strconv.ParseBool(value)
	if err != nil {
		return false, Refuse("expected true or false")
	}
	return isOn, nil
}

// FormatPolicyValue returns the value of one of PolicyKeys as KindSetPolicy accepts
// it, or "" for a history key that is not in use.
func (c *View) FormatPolicyValue(key string) string {
	p := &c.Policy
	values := map[string]string{
		"sync_standbys":    strconv.Itoa(p.SyncStandbys),
		"sync_sites":       strconv.Itoa(p.GetSyncSites()),
		"sync_timeout":     units.Duration(p.SyncTimeout).String(),
		failureTimeoutKey:  units.Duration(c.FailureTimeout).String(),
		"max_hold_bytes":   units.LargeBytes(p.MaxHoldBytes).String(),
		"max_write_rate":   units.LargeBytes(p.MaxWriteRate).String(),
		"max_bytes":        units.LargeBytes(p.MaxBytes).String(),
		"max_record_bytes": units.Bytes(p.MaxRecordBytes).String(),
		"segment_bytes":    units.Bytes(p.SegmentBytes).String(),
		"wan_compression":  strconv.FormatBool(p.WANCompression),
		"site_relay":       strconv.FormatBool(p.SiteRelay),
		"automatic_relay":  strconv.FormatBool(!p.ForbidsAutomaticRelay),

		"automatic_switchover": strconv.FormatBool(p.AutomaticSwitchover),
	}
	p.Archive.addValues(values)
	switch {
	case p.History.UntilTrim:
		values["history_until_trim"] = "true"
	case p.History.Age > 0:
		values["history_age"] = units.Duration(p.History.Age).String()
	default:
		values["history_bytes"] = units.LargeBytes(p.History.Bytes).String()
	}
	return values[key]
}

func trimHistory(c *Configuration, change Change) error {
	if !c.WriterFence.Admits(change.WriterToken) {
		return &RefusalError{Reason: c.WriterFence.ExplainRefusal(change.WriterToken), IsWriterFenced: true}
	}
	if change.Offset <= c.TrimOffset && (!change.AllowHistoryLoss || change.Offset <= c.ForcedTrimOffset) {
		return ErrAlreadyDone
	}
	// Under any other window, the operator has promised that history to its readers.
	if change.ByWriter && !c.Policy.History.UntilTrim {
		return Refuse("trim requires role admin, because history_until_trim is not set; with it, role writer may trim too")
	}
	if c.IsStartOver(change) {
		return c.startOver(change)
	}
	if change.ByWriter && change.AllowHistoryLoss {
		return Refuse("a trim with allow_history_loss requires role admin")
	}
	if c.TrimOffset = max(c.TrimOffset, change.Offset); change.AllowHistoryLoss {
		c.ForcedTrimOffset = change.Offset
	}
	return nil
}
