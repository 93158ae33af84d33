package wire

import "strings"

// DrainBlocker says why a draining node cannot leave the commit set of a log. The primary sends it to
// a standby when it changes. An empty Reason means that nothing blocks the drain.
type DrainBlocker struct {
	Reason string `json:"reason,omitempty"`
	// IsPermanent is true if no restart or election that is under way could end it.
	IsPermanent bool `json:"permanent,omitempty"`
}

// AppendFrame implements Message.
func (b *DrainBlocker) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeDrainBlocker, b)
}

// DrainStatus is the progress of a node's drain, for all its logs.
type DrainStatus struct {
	// IsStopping is true after SIGTERM or SIGINT.
	IsStopping bool `json:"stopping,omitempty"`
	// RemainingCount is the number of logs whose writes may still wait for the node. BlockedCount of them make no progress.
	RemainingCount int `json:"remaining_logs"`
	BlockedCount   int `json:"blocked_logs,omitempty"`
	// Reason names one blocked log, and its cause.
	Reason string `json:"reason,omitempty"`
	// IsStalled is true if every remaining log is blocked, permanently or since failure_timeout.
	IsStalled bool `json:"stalled,omitempty"`
}

// SetReason records that cause blocks the log logName.
func (s *DrainStatus) SetReason(logName, cause string) {
	s.Reason = "in log " + logName + ", " + cause
}

// OmitHiddenLog returns s, which may be nil, or a copy whose Reason lacks the name of a log for which canSee is false.
func (s *DrainStatus) OmitHiddenLog(canSee func(logName string) bool) *DrainStatus {
	if s == nil {
		return nil
	}
	logName, cause, isFound := strings.Cut(strings.TrimPrefix(s.Reason, "in log "), ", ")
	if !isFound || canSee(logName) {
		return s
	}
	filtered := *s
	filtered.Reason = "in another log, " + cause
	return &filtered
}
