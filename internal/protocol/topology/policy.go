package topology

import "time"

// Policy holds the settings of one log. Operators see Cluster.FailureTimeout as one more key of it.
type Policy struct {
	// SyncStandbys is the number of synchronous standbys. After it changes,
	// the primary proposes a commit set of the new size.
	SyncStandbys int `json:"sync_standbys"`
	// NormalSyncStandbys is the value from which the recovery of a lost site lowered SyncStandbys. It is 0 once an operator sets that key.
	NormalSyncStandbys int `json:"normal_sync_standbys,omitempty"`
	// SyncSites is 0 for the default of 1. Use GetSyncSites and SetSyncSites.
	SyncSites int `json:"sync_sites,omitempty"`
	// SyncTimeout is how long a synchronous standby may stall before the
	// primary replaces it.
	SyncTimeout time.Duration `json:"sync_timeout_ns"`
	History     HistoryWindow `json:"history"`
	// MaxHoldBytes, if positive, bounds the log held for one member.
	MaxHoldBytes   int64 `json:"max_hold_bytes,omitempty"`
	MaxRecordBytes int64 `json:"max_record_bytes"`
	// MaxWriteRate, in bytes a second, and MaxBytes, the size of History, limit the log's writers if they are positive.
	MaxWriteRate int64 `json:"max_write_rate,omitempty"`
	MaxBytes     int64 `json:"max_bytes,omitempty"`
	// SegmentBytes is the size after which the primary starts a new segment.
	SegmentBytes int64 `json:"segment_bytes"`
	// WANCompression compresses the saved log that the primary sends to other
	// sites. See journal/wan-compression.md.
	WANCompression bool `json:"wan_compression,omitempty"`
	// SiteRelay makes one asynchronous standby of each site feed the others, so
	// that the primary sends one copy to a site, however many standbys it has.
	// It is off because a relay that hangs makes its whole site about 0.4 s
	// staler, and a site gets one anyway while the network cannot carry every
	// copy. Turn it on to save traffic. See journal/relay.md.
	SiteRelay bool          `json:"site_relay,omitempty"`
	Archive   ArchivePolicy `json:"archive,omitzero"`
	// ForbidsAutomaticRelay is the negation of the key automatic_relay. It is for
	// networks in which the standbys of a site cannot reach each other.
	ForbidsAutomaticRelay bool `json:"forbids_automatic_relay,omitempty"`
	// AutomaticSwitchover lets a primary hand over by itself when its disk is slow, its link is lossy, or it reaches no
	// synchronous standby. Writes then recover in seconds. It is off because the role otherwise moves only by a vote or at an
	// operator's request. Turn it on where nobody is on call. See journal/automatic-switchover.md.
	AutomaticSwitchover bool `json:"automatic_switchover,omitempty"`
}

// GetNormalSyncStandbys returns the value of sync_standbys that an operator chose last.
func (p *Policy) GetNormalSyncStandbys() int { return max(p.SyncStandbys, p.NormalSyncStandbys) }

// HistoryWindow says how much saved log to keep. Exactly one field is set.
type HistoryWindow struct {
	Bytes     int64         `json:"bytes,omitempty"`
	Age       time.Duration `json:"age_ns,omitempty"`
	UntilTrim bool          `json:"until_trim,omitempty"`
}

// NewPolicy returns the default policy. The history window has no default,
// because any default would either discard history or fill a disk.
func NewPolicy(history HistoryWindow) Policy {
	return Policy{
		SyncStandbys:   2,
		SyncTimeout:    500 * time.Millisecond,
		History:        history,
		MaxRecordBytes: 16 << 20,
		SegmentBytes:   64 << 20,
		WANCompression: true,
	}
}
