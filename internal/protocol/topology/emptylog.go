package topology

// CheckEmptyLog refuses to start the log again from best, a result of ChooseBestLog, if a disk of the commit set was emptied.
// An image from before a disk's first flush looks like a disk on which nothing was saved, so only all disks together show that.
// It decides what the witnesses propose, and is no part of Apply, whose results all releases must share.
func (c *Configuration) CheckEmptyLog(best *Report, evidence *Evidence) error {
	if best.End.Position > 0 {
		return nil
	}
	for _, process := range c.CommitSet {
		if report := evidence.FindReport(process.Member); report != nil && !c.hasCommitSetDisk(report) {
			return Refuse("%s has restarted with an empty data_directory, and the rest of the commit set has no log either; "+
				"run `epochlog failover --trust-disks` if no disk was restored from an image", c.getMemberName(process.Member))
		}
	}
	return nil
}
