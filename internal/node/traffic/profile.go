package traffic

// Profile holds what differs between the devices that a Scheduler can share: the bounds of a grant.
type Profile struct{ minQuantumBytes, maxQuantumBytes int }

// The profiles of a host's two schedulers.
var (
	Network = &Profile{minQuantumBytes: 16 << 10, maxQuantumBytes: 512 << 10}
	Disk    = &Profile{minQuantumBytes: 256 << 10, maxQuantumBytes: 4 << 20}
)
