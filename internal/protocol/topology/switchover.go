package topology

import "time"

// The faults for which a primary offers a switchover under Policy.AutomaticSwitchover.
const (
	FaultIsolation = "isolation"
	FaultDisk      = "disk"
	// FaultLink is committed only once the witnesses' leader has measured it too.
	FaultLink = "link"
)

func offerSwitchover(c *View, change Change) error {
	switch {
	case change.Value == "":
		return requestSwitchover(&c.Configuration, change)
	case !c.Policy.AutomaticSwitchover:
		return Refuse("automatic_switchover is off")
	case c.IsFailoverPaused(change.Time):
		return Refuse("failover is paused until %s", c.FailoverPausedUntil.Format(time.RFC3339))
	}
	err := requestSwitchover(&c.Configuration, change)
	c.AutomaticSwitchoverCount = change.AutomaticCount
	return err
}

func completeSwitchover(c *Configuration, change Change) error {
	if change.NeedsReport {
		if err := c.CheckSuccessorReport(change); err != nil {
			return err
		}
	}
	return appointSuccessor(c, change)
}

// CheckSuccessorReport refuses a change with NeedsReport, unless its evidence shows that the very process of Successor runs and can lead.
func (c *Configuration) CheckSuccessorReport(change Change) error {
	member := c.FindMember(change.Successor.Member)
	if member == nil || change.Evidence == nil {
		return Refuse("the switchover needs a report of member ID %d", change.Successor.Member)
	}
	report := findElement(change.Evidence.Reports, func(report Report) bool { return report.Process.Member == member.ID })
	switch {
	case report == nil:
		return Refuse("%s is not running", member.Name)
	case report.Process != change.Successor:
		return Refuse("%s has restarted since it entered the commit set, so it may lack saved records", member.Name)
	case !report.CanLead():
		return Refuse("the log of %s is damaged, or its flushes do not complete", member.Name)
	case report.End.Offset < change.Evidence.RecordedSaved:
		return Refuse("the log of %s ends at offset %d, but offset %d was saved",
			member.Name, report.End.Offset, change.Evidence.RecordedSaved)
	default:
		return nil
	}
}
