package topology

import (
	"cmp"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/units"
)

// DefaultArchiveInterval is the archive_interval of a policy that sets none.
const DefaultArchiveInterval = time.Minute

// ArchivePolicy is the part of a Policy that concerns the archive. Its zero value has none.
type ArchivePolicy struct {
	URL string `json:"url,omitempty"`
	// Interval is how long a segment that has records stays open at most, or 0 for the default.
	Interval time.Duration `json:"interval_ns,omitempty"`
	// Age, if positive, is the archive's history window.
	Age time.Duration `json:"age_ns,omitempty"`
	// RecoveryWindow, if positive, is how far back a database stays restorable. It replaces Age while the log holds WAL.
	RecoveryWindow time.Duration `json:"recovery_window_ns,omitempty"`
	// KeyID, if it is set, names the key that encrypts new segments and backups.
	KeyID ArchiveKeyID `json:"key_id,omitempty"`
	// AllowsGap gives the archive's hold up before it fills a disk.
	AllowsGap bool `json:"allows_gap,omitempty"`
}

// ArchiveKeyIDDigits is the length of an ArchiveKeyID.
const ArchiveKeyIDDigits = 16

// ArchiveKeyID is the public name of an encryption key, in lower-case hexadecimal.
type ArchiveKeyID string

// IsValid is false for an empty ID.
func (id ArchiveKeyID) IsValid() bool {
	return len(id) == ArchiveKeyIDDigits && strings.Trim(string(id), "0123456789abcdef") == ""
}

// ArchiveID is the random content of an archive's identity object.
type ArchiveID string

// Archive is what the cluster has agreed on about its archive.
type Archive struct {
	// Generation is the epoch that last set archive_url.
	Generation ids.Epoch `json:"generation,omitempty"`
	// ID is empty until a node has reached the store. Only a node that reads it there uses the store.
	ID ArchiveID `json:"id,omitempty"`
	// StartOffset is the offset before which no log is held for the archive.
	StartOffset ids.Offset `json:"start_offset,omitempty"`
	// InitialOffset is StartOffset before the first release, and nil until then.
	InitialOffset *ids.Offset `json:"initial_offset,omitempty"`
	// Released is the log that was given up as far as the archive lacks it, until the store has that log or a record of its gap.
	// ReleaseEpoch last added to it. Like Suspected, it is immutable.
	Released     ids.RangeSet `json:"released,omitempty"`
	ReleaseEpoch ids.Epoch    `json:"release_epoch,omitempty"`
	// Suspected is log of the members whose objects may be unreadable. A new primary holds it until its uploader has read them.
	Suspected ids.RangeSet `json:"suspected,omitempty"`
	// IsSuspectedMerged is true if Suspected may also include log between the suspected objects.
	IsSuspectedMerged bool `json:"suspected_merged,omitempty"`
	// Ancestors holds the clusters whose log this one continues at the same URL, oldest first. It is immutable.
	Ancestors []Ancestor `json:"ancestors,omitempty"`
	// FormerAncestors holds the Ancestors of an earlier URL. Their cursors stay valid, although their objects are out of reach.
	FormerAncestors []Ancestor `json:"former_ancestors,omitempty"`
	// InheritedAges keeps a restored cluster from taking all inherited log for new. It is immutable.
	InheritedAges []InheritedAge `json:"inherited_ages,omitempty"`
	// PlaintextEnd, if set, is the offset from which all log and backups are encrypted. Anyone who can write to the store
	// can add an unencrypted object, so a later one is not the cluster's. It is immutable.
	PlaintextEnd *ids.Offset `json:"plaintext_end,omitempty"`
	// RetiringEpoch, unless it is 0, asked to set archive_url to NextURL. That waits until the members have verified their copies.
	RetiringEpoch ids.Epoch `json:"retiring_epoch,omitempty"`
	NextURL       string    `json:"next_url,omitempty"`
}

func (a *Archive) listAllAncestors() []Ancestor { return slices.Concat(a.FormerAncestors, a.Ancestors) }

// Ancestor is a cluster whose archived log, up to End, is the start of another's.
type Ancestor struct {
	Cluster ids.ClusterID `json:"cluster"`
	End     ids.Point     `json:"end"`
}

// InheritedAge says that the log before End was at least Age old when the cluster was created.
type InheritedAge struct {
	End ids.Point     `json:"end"`
	Age time.Duration `json:"age_ns"`
}

// GetInheritedEnd returns the offset at which a restored cluster starts, or 0.
func (a *Archive) GetInheritedEnd() ids.Offset {
	ancestors := a.listAllAncestors()
	if len(ancestors) == 0 {
		return 0
	}
	return ancestors[len(ancestors)-1].End.Offset
}

// SharesLog reports whether the records before end are known to be the same in this cluster and in cluster.
func (c *Configuration) SharesLog(cluster ids.ClusterID, end ids.Offset) bool {
	return cluster == c.Cluster || slices.ContainsFunc(c.Archive.listAllAncestors(), func(ancestor Ancestor) bool {
		return ancestor.Cluster == cluster && end <= ancestor.End.Offset
	})
}

var bucketPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// ValidateArchiveURL refuses anything that could hold a credential, without repeating it.
func ValidateArchiveURL(text string) error {
	parsed, err := url.Parse(text)
	if err == nil && parsed.User == nil && !strings.ContainsAny(text, "?#") && len(text) <= MaxTextBytes {
		directory := strings.TrimSuffix(parsed.Path, "/")
		isClean := path.IsAbs(directory) && path.Clean(directory) == directory && !strings.ContainsFunc(directory, func(r rune) bool { return r < ' ' })
		if parsed.Scheme == "file" && parsed.Host == "" && isClean || parsed.Scheme == "s3" && bucketPattern.MatchString(parsed.Host) && (isClean || directory == "") {
			return nil
		}
	}
	return Refuse("an archive URL must have the form s3://BUCKET/PREFIX or file:///DIRECTORY; credentials and the endpoint belong on the nodes")
}

// GetInterval returns archive_interval.
func (p ArchivePolicy) GetInterval() time.Duration {
	if p.Interval == 0 {
		return DefaultArchiveInterval
	}
	return p.Interval
}

// GetRecoveryWindow returns recovery_window, or 0 unless the log holds WAL and has an archive.
func (c *Configuration) GetRecoveryWindow() time.Duration {
	if c.LogKind != LogKindPostgres || c.Policy.Archive.URL == "" {
		return 0
	}
	return c.Policy.Archive.RecoveryWindow
}

// GetArchiveWindow returns the log that the archive keeps at least. Under a recovery window, its backups keep more.
func (c *Configuration) GetArchiveWindow() HistoryWindow {
	age := cmp.Or(c.GetRecoveryWindow(), c.Policy.Archive.Age)
	return HistoryWindow{Age: age, UntilTrim: age == 0}
}

// GetLagLimit returns the lag from which the archive counts as slow.
func (p ArchivePolicy) GetLagLimit() time.Duration { return 2*p.GetInterval() + 10*time.Second }

func (p ArchivePolicy) validate() error {
	if p.URL != "" {
		if err := ValidateArchiveURL(p.URL); err != nil {
			return err
		}
	}
	if p.KeyID != "" && !p.KeyID.IsValid() {
		return Refuse("archive_key must have %d hexadecimal digits", ArchiveKeyIDDigits)
	}
	if err := checkRange("archive_age", p.Age, 0, 100*365*24*time.Hour); err != nil {
		return err
	}
	if err := checkRange("recovery_window", p.RecoveryWindow, 0, 100*365*24*time.Hour); err != nil {
		return err
	}
	return checkRange("archive_interval", p.GetInterval(), 100*time.Millisecond, 24*time.Hour)
}

// SetValue sets recovery_window, or one of the keys that start with "archive_".
func (p *ArchivePolicy) SetValue(key, value string) (err error) {
	switch key {
	case "archive_url":
		if p.URL = ""; value != "none" {
			p.URL, err = strings.TrimSuffix(value, "/"), ValidateArchiveURL(value)
		}
	case "archive_interval":
		if p.Interval, err = units.ParseDuration(value); err == nil && p.Interval <= 0 {
			return Refuse("expected a positive duration")
		} else if p.Interval == DefaultArchiveInterval {
			p.Interval = 0
		}
	case "archive_age":
		if p.Age = 0; value != "forever" {
			if p.Age, err = units.ParseDuration(value); err != nil || p.Age <= 0 {
				return Refuse("expected a positive duration with its unit (30d) or forever")
			}
		}
	case "recovery_window":
		if p.RecoveryWindow = 0; value != "none" {
			if p.RecoveryWindow, err = units.ParseDuration(value); err != nil || p.RecoveryWindow <= 0 {
				return Refuse("expected a positive duration with its unit (35d) or none")
			}
		}
	case "archive_key":
		if p.KeyID = ArchiveKeyID(value); value == "none" {
			p.KeyID = ""
		} else if !p.KeyID.IsValid() {
			return Refuse("expected none, or the ID of %d digits that `epochlog archive key create` printed, never the key itself", ArchiveKeyIDDigits)
		}
	case "archive_on_full":
		if p.AllowsGap = value == "gap"; !p.AllowsGap && value != "refuse" {
			return Refuse("expected refuse or gap")
		}
	}
	return err
}

func (p ArchivePolicy) addValues(values map[string]string) {
	values["archive_url"], values["archive_age"], values["archive_on_full"] = "none", "forever", "refuse"
	values["archive_interval"], values["recovery_window"] = units.Duration(p.GetInterval()).String(), "none"
	values["archive_key"] = cmp.Or(string(p.KeyID), "none")
	if p.RecoveryWindow > 0 {
		values["recovery_window"] = units.Duration(p.RecoveryWindow).String()
	}
	if p.URL != "" {
		values["archive_url"] = p.URL
	}
	if p.Age > 0 {
		values["archive_age"] = units.Duration(p.Age).String()
	}
	if p.AllowsGap {
		values["archive_on_full"] = "gap"
	}
}

// requestArchiveURL keeps an archive that has log as a source of repairs, until the primary finishes its retirement.
// A request for the current URL cancels that.
func (c *Configuration) requestArchiveURL(change Change) error {
	requested := c.Policy.Archive
	if err := requested.SetValue(change.Key, change.Value); err != nil {
		return err // It omits the value, which may hold a credential.
	}
	hasLog := len(change.Copies) > 0 && len(c.assessCopies(ArchiveHolder, change.Copies).subject.Ranges) > 0
	switch isRetiring := c.Archive.RetiringEpoch != 0; {
	case requested == c.Policy.Archive && !isRetiring:
		return ErrAlreadyDone
	case requested == c.Policy.Archive:
		return cancelArchiveChange(c, change)
	case change.AllowHistoryLoss || !hasLog:
		c.replaceArchive(requested.URL)
	case isRetiring && requested.URL == c.Archive.NextURL:
		return ErrAlreadyDone
	default:
		c.Archive.RetiringEpoch, c.Archive.NextURL = c.Epoch+1, requested.URL
	}
	return c.checkHistoryWindow()
}

func (c *Configuration) replaceArchive(nextURL string) {
	c.Policy.Archive.URL, c.Archive = nextURL, Archive{Generation: c.Epoch + 1, FormerAncestors: c.Archive.listAllAncestors()}
	for index := range c.Members {
		c.Members[index].ArchiveHold = nil
	}
}

func finishArchiveChange(c *Configuration, _ Change) error {
	if c.Archive.RetiringEpoch == 0 {
		return Refuse("no change of archive_url is pending")
	}
	c.replaceArchive(c.Archive.NextURL)
	return nil
}

func cancelArchiveChange(c *Configuration, _ Change) error {
	if c.Archive.RetiringEpoch == 0 {
		return Refuse("no change of archive_url is pending")
	}
	c.Archive.RetiringEpoch, c.Archive.NextURL = 0, ""
	return nil
}
