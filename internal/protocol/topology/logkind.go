package topology

import "slices"

// LogKind says what a log holds, and so who may append to it and trim it.
type LogKind string

const (
	// LogKindUnknown is the kind in a configuration that was stored before logs
	// had kinds. No log is released until the primary has classified it.
	LogKindUnknown LogKind = ""
	// LogKindRecords holds the records of any writer.
	LogKindRecords LogKind = "records"
	// LogKindPostgres holds one database's WAL. It takes appends only from clients
	// that declare this kind, and keeps its history until it is trimmed, unless it has a recovery window.
	LogKindPostgres LogKind = "postgres"
)

func setLogKind(c *Configuration, change Change) error {
	switch {
	case change.LogKind != LogKindRecords && change.LogKind != LogKindPostgres:
		return Refuse("unknown log kind %.64q", change.LogKind)
	case c.LogKind == change.LogKind || c.LogKind == LogKindPostgres:
		return Refuse("the log's kind is already %s", c.LogKind)
	}
	if c.LogKind = change.LogKind; c.checkHistoryWindow() != nil {
		c.Policy.History = HistoryWindow{UntilTrim: true}
	}
	return c.checkNoWriterFence()
}

// checkHistoryWindow refuses a policy that would release WAL by size or age, unless the archive keeps what the backups need.
func (c *Configuration) checkHistoryWindow() error {
	isArchiveEnding := c.Archive.RetiringEpoch != 0 && c.Archive.NextURL == ""
	if c.LogKind == LogKindPostgres && !c.Policy.History.UntilTrim && (c.GetRecoveryWindow() == 0 || isArchiveEnding) {
		return Refuse("the log holds PostgreSQL WAL, and a window by size or age would release WAL that a base backup needs; " +
			"such a window requires archive_url and recovery_window; without them, set history_until_trim, " +
			"and release WAL with `epochlog postgres trim BACKUP_DIRECTORY`")
	}
	return nil
}

// IsStartOver reports whether change trims a log of WAL without a base backup
// to justify its offset. Such a change needs the primary's report as Evidence.
func (c *Configuration) IsStartOver(change Change) bool {
	return change.Kind == KindTrim && c.LogKind == LogKindPostgres && change.LogKind != LogKindPostgres
}

// startOver allows only the trim of a whole log whose receiver has stopped. Any
// other would leave a log that looks usable, and backups that are not. It
// overrides the members' own windows, since a restore must not mix WAL of both starts.
func (c *Configuration) startOver(change Change) error {
	const prefix = "the log holds PostgreSQL WAL, which only `epochlog postgres trim BACKUP_DIRECTORY` releases; to start over and give up every base backup, "
	var primary *Report
	if change.Evidence != nil {
		primary = change.Evidence.FindReport(c.Primary().Member)
	}
	switch {
	case c.Database != nil:
		return Refuse(prefix + "first run `epochlog postgres detach`")
	case primary == nil || primary.Process != c.Primary():
		return Refuse(prefix + "the primary must be reachable")
	case primary.HasReceiver:
		return Refuse(prefix + "first stop the receiver")
	case change.Offset < primary.End.Offset:
		return Refuse(prefix+"trim to the log's end, offset %d, instead of %d", primary.End.Offset, change.Offset)
	case change.ByWriter && slices.ContainsFunc(c.Members, func(member Member) bool { return member.History != nil }):
		return Refuse(prefix + "use role admin, because a member has its own history window")
	}
	c.TrimOffset, c.ForcedTrimOffset = change.Offset, change.Offset
	return nil
}
