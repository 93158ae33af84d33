package topology

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// GetConsumerFloor returns the offset below which a consumer has no hold.
func (c *Configuration) GetConsumerFloor() ids.Offset {
	return max(c.ConsumerFloor, c.ForcedTrimOffset)
}

// TracksSavedPosition reports whether the witnesses record the saved position beside the saved offset.
func (c *View) TracksSavedPosition() bool {
	return c.HasConsumers && version.GateSavedPosition.IsOpen(c.GetActiveVersion())
}

// endsBefore reports whether a log that ends at end may lack acknowledged data before other. The entries of consumers take no offset.
func (c *Configuration) endsBefore(end, other ids.Point) bool {
	return end.Offset < other.Offset || c.HasConsumers && end.Position < other.Position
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

func restoreConsumerHolds(c *Configuration, change Change) error {
	if change.Offset >= c.ConsumerFloor {
		return Refuse("the consumers from offset %d on already have their holds", c.ConsumerFloor)
	}
	c.ConsumerFloor = change.Offset
	return nil
}
