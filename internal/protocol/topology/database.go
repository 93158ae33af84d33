package topology

import (
	"cmp"
	"reflect"
	"regexp"
	"slices"
	"unicode/utf8"
)

// MaxDatabaseHosts bounds Database.Hosts, and maxAcceptedNames Database.AcceptedNames.
const MaxDatabaseHosts, maxAcceptedNames = 16, 64

var (
	slotPattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)
	// roleNamePattern excludes the "=" and ":" of a connection string, and so a misplaced password.
	roleNamePattern  = regexp.MustCompile(`^[\pL\pN_.@$-]+$`)
	exceptionPattern = regexp.MustCompile(`^(database|role|standby|subscription):.{1,127}$`)
	sslModes         = []string{"disable", "allow", "prefer", "require", "verify-ca", "verify-full"}
)

// Database says how the log's primary reaches the PostgreSQL database whose WAL it receives.
// It has no field for a secret: each node reads its own password file and keys.
type Database struct {
	// Hosts holds the HOST:PORT of every server that may become the database's primary.
	Hosts           []string `json:"hosts"`
	User            string   `json:"user"`
	SSLMode         string   `json:"sslmode"`
	Slot            string   `json:"slot"`
	ApplicationName string   `json:"application_name"`
	// AcceptedNames lists the defaults and standbys whose commits need not wait for the log.
	AcceptedNames []string `json:"accept_async,omitempty"`
}

// IsEqual reports whether two values, which may be nil, have the same fields.
func (d *Database) IsEqual(other *Database) bool { return reflect.DeepEqual(d, other) }

// Validate quotes no value in its errors, since a malformed one may hold a password.
func (d *Database) Validate() error {
	switch {
	case len(d.Hosts) == 0 || len(d.Hosts) > MaxDatabaseHosts:
		return Refuse("the database has %d hosts, expected 1 to %d", len(d.Hosts), MaxDatabaseHosts)
	case !isRoleName(d.User) || !isRoleName(d.ApplicationName):
		return Refuse("user and application_name must each have 1 to 63 letters, digits or characters of _.@$-")
	case !slices.Contains(sslModes, d.SSLMode):
		return Refuse("sslmode must be one of %v", sslModes)
	}
	for index, host := range d.Hosts {
		if ValidateAddress(host) != nil {
			return Refuse("host %d of the database must have the form HOST:PORT, with an address that every node can dial", index+1)
		}
	}
	if err := ValidateAcceptedNames(d.AcceptedNames); err != nil {
		return err
	}
	return ValidateSlot(d.Slot)
}

// ValidateAcceptedNames checks the values of --accept-async.
func ValidateAcceptedNames(names []string) error {
	if len(names) > maxAcceptedNames || slices.ContainsFunc(names, func(name string) bool { return !exceptionPattern.MatchString(name) }) {
		return Refuse("--accept-async takes at most %d values of the form database:NAME, role:NAME, role:NAME@DATABASE, subscription:NAME or standby:NAME", maxAcceptedNames)
	}
	return nil
}

// ValidateSlot checks the name of a PostgreSQL replication slot.
func ValidateSlot(slot string) error {
	if !slotPattern.MatchString(slot) {
		return Refuse("the slot name must have 1 to 63 lowercase letters, digits or underscores")
	}
	return nil
}

func setDatabase(c *Configuration, change Change) error {
	if change.Database.IsEqual(c.Database) {
		return ErrAlreadyDone
	}
	if c.Database = change.Database; c.Database == nil {
		return nil
	}
	return cmp.Or(c.checkNoWriterFence(), c.Database.Validate())
}

// checkRecordLimit refuses a max_record_bytes that cannot hold a page of WAL and its header.
func (c *Configuration) checkRecordLimit() error {
	const minBytes = 9 << 10
	if c.HasDatabase() && c.Policy.MaxRecordBytes < minBytes {
		return Refuse("max_record_bytes is %d, expected at least %d for a log of PostgreSQL WAL", c.Policy.MaxRecordBytes, minBytes)
	}
	return nil
}

// HasDatabase reports whether the log holds a database's WAL, or is about to.
func (c *Configuration) HasDatabase() bool { return c.LogKind == LogKindPostgres || c.Database != nil }

// isRoleName checks the length apart, because a counted repetition of \pL adds 10 ms to the start of every command.
func isRoleName(name string) bool {
	const maxLength = 63
	return roleNamePattern.MatchString(name) && utf8.RuneCountInString(name) <= maxLength
}
