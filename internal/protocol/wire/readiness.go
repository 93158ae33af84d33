package wire

// Readiness says what keeps a member from being synchronous, or from leading, now. It is zero if nothing does.
// Plans, drains and predictions read it, since a member that runs may be able to do neither.
type Readiness struct {
	IsDisconnected bool `json:"disconnected,omitempty"`
	IsDraining     bool `json:"draining,omitempty"`
	// IsFull and IsImpaired, which is slow or damaged, are about its disk.
	IsFull     bool `json:"full,omitempty"`
	IsImpaired bool `json:"impaired,omitempty"`
	// LacksHistorySpace is true if the log that it has yet to copy would fill its disk.
	LacksHistorySpace bool `json:"lacks_history_space,omitempty"`
	// IsLagging is true if writes would wait for it to catch up.
	IsLagging bool `json:"lagging,omitempty"`
	// LacksLogin is true if it has not logged in to the attached database, and the primary has.
	LacksLogin bool `json:"lacks_login,omitempty"`
}

// The methods return the rest of a sentence that starts with the member's name, or "".

// FindSpaceObstacle returns why writes that wait for the member would stop until an operator frees space.
func (r Readiness) FindSpaceObstacle() string {
	switch {
	case r.IsFull:
		return "has a full disk"
	case r.LacksHistorySpace:
		return "has too little free space for the log that it must copy"
	default:
		return ""
	}
}

// FindSyncObstacle returns why the member could not be synchronous now.
func (r Readiness) FindSyncObstacle() string {
	switch obstacle := r.FindSpaceObstacle(); {
	case r.IsDisconnected:
		return "is not connected"
	case r.IsDraining:
		return "is draining"
	case obstacle != "":
		return obstacle
	case r.IsImpaired:
		return "has a slow or damaged disk"
	case r.IsLagging:
		return "has not caught up"
	default:
		return ""
	}
}

// FindHandoverObstacle returns why a handover to the member would stop writes or commits, even once it is synchronous.
func (r Readiness) FindHandoverObstacle() string {
	if obstacle := r.FindSpaceObstacle(); obstacle != "" || !r.LacksLogin {
		return obstacle
	}
	return "cannot log in to the database"
}
