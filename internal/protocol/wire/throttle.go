package wire

// Throttle says why a standby is being held back, so that commits do not wait.
type Throttle string

// The values of Throttle. The empty one means that the standby is not held back.
const (
	// ThrottleNetwork is the primary's interface, or a link that commits share.
	ThrottleNetwork Throttle = "network"
	// ThrottlePrimaryDisk is the disk from which the primary reads old log.
	ThrottlePrimaryDisk Throttle = "primary_disk"
	// ThrottleOwnDisk is the standby's disk, which another process is using.
	ThrottleOwnDisk Throttle = "own_disk"
)
