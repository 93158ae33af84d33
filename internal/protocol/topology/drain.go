package topology

// CancelDrain is the Value of a KindDrainNode that ends the drain.
const CancelDrain = "cancel"

// drainNode only tells the process. That tells the primaries, as it does after SIGTERM, so no other log's record changes.
func drainNode(c *Configuration, change Change) error {
	member, err := c.requireMember(change.Name)
	switch {
	case err != nil:
		return err
	case change.Value == CancelDrain:
		change.Boot = ""
	case change.Value != "":
		return Refuse("value is %.64q, expected %q or none", change.Value, CancelDrain)
	case change.Boot == "":
		return Refuse("a drain needs the boot ID of the process of %s", member.Name)
	}
	if member.DrainedBoot == change.Boot {
		return ErrAlreadyDone
	}
	member.DrainedBoot = change.Boot
	return nil
}
