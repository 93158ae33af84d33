package topology

// NeedsPlaintextEnd reports whether the log has archive_key, and its primary has yet to record from where that applies.
func (c *Configuration) NeedsPlaintextEnd() bool {
	return c.Policy.Archive.KeyID != "" && c.Archive.PlaintextEnd == nil
}

func endPlaintext(c *Configuration, change Change) error {
	if c.Archive.ID == "" || !c.NeedsPlaintextEnd() || change.PlaintextEnd == nil {
		return Refuse("no archive with an archive_key awaits the end of its unencrypted log")
	}
	c.Archive.PlaintextEnd = change.PlaintextEnd
	return nil
}
