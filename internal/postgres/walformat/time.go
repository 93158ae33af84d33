package walformat

// UnixMicroseconds is a time on the clock of a database's host.
type UnixMicroseconds uint64

const (
	// PostgresEpochMicroseconds is 2000-01-01 in Unix time.
	PostgresEpochMicroseconds = 946_684_800_000_000
)
