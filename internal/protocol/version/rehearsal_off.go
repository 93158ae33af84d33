//go:build !nextversion

package version

const (
	// Newest is the newest cluster version of this build.
	Newest           = releaseVersion
	rehearsalVersion = Newest + 1
	releaseSuffix    = ""
)

// These have fields only with the build tag nextversion.
type (
	// RehearsalConfiguration is part of a log's record.
	RehearsalConfiguration = noRehearsal
	// RehearsalCommand is part of a witness's command.
	RehearsalCommand = noRehearsal
	// RehearsalSourceState is part of the record of a PostgreSQL server's state.
	RehearsalSourceState = noRehearsal
)

type noRehearsal struct{}

// SetRehearsal is never called, because its gates are never open.
func (*noRehearsal) SetRehearsal(uint64) {}
