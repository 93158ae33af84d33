//go:build nextversion

package version

// The build tag nextversion stands for the next release, so that tests upgrade to it before it exists. It adds a cluster version
// that changes one encoding of each kind. No release is built with it.

const (
	// Newest is the newest cluster version of this build.
	Newest           = releaseVersion + 1
	rehearsalVersion = Newest
	releaseSuffix    = "+next"
)

// RehearsalConfiguration holds the fields that the next version adds to a log's record.
type RehearsalConfiguration struct {
	RehearsalEpoch uint64 `json:"rehearsal_epoch,omitempty"`
}

// RehearsalCommand holds the commands that the next version adds to the witnesses' Raft log.
type RehearsalCommand struct {
	RehearsalTerm uint64 `json:"rehearsal_term,omitempty"`
}

// RehearsalSourceState holds the fields that the next version adds to the record of a PostgreSQL server's state.
type RehearsalSourceState struct {
	RehearsalVersion uint64 `json:"rehearsal_version,omitempty"`
}

// SetRehearsal sets the new field.
func (r *RehearsalConfiguration) SetRehearsal(epoch uint64) { r.RehearsalEpoch = epoch }

// SetRehearsal sets the new field.
func (r *RehearsalCommand) SetRehearsal(term uint64) { r.RehearsalTerm = term }

// SetRehearsal sets the new field.
func (r *RehearsalSourceState) SetRehearsal(active uint64) { r.RehearsalVersion = active }
