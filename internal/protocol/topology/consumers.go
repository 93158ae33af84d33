package topology

import "github.com/epochlog/epochlog/internal/protocol/ids"

// GetConsumerFloor returns the offset below which a consumer has no hold.
func (c *Configuration) GetConsumerFloor() ids.Offset {
	return max(c.ConsumerFloor, c.ForcedTrimOffset)
}

func enableConsumers(c *Configuration, _ Change) error {
	if c.HasConsumers {
		return Refuse("the log already admits consumers")
	}
	c.HasConsumers = true
	return nil
}

func dropConsumerHolds(c *Configuration, change Change) error {
	if change.Offset <= c.ConsumerFloor {
		return Refuse("the consumers before offset %d already have no hold", c.ConsumerFloor)
	}
	c.ConsumerFloor = change.Offset
	return nil
}
