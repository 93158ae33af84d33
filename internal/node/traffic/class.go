package traffic

// Class is a kind of traffic that yields to commits.
type Class uint8

// The classes, by falling priority.
const (
	// ClassWarm is log for a standby on trial for the commit set.
	ClassWarm Class = iota
	// ClassCandidate is log for the standby that would next enter the commit set.
	ClassCandidate
	// ClassStandby is log for any other standby outside the wait set.
	ClassStandby
	ClassRead
	// ClassMaintenance deletes and prepares segments. It must keep up with the writes.
	ClassMaintenance
	// ClassArchive outranks backfill, because its backlog ends in refused writes.
	ClassArchive
	ClassBackfill
	// ClassScrub rereads log to check it.
	ClassScrub
	// ClassCount is the number of classes.
	ClassCount
)

// classes holds each class's name, and its share of the bytes while several classes wait.
// The weights approximate strict priority, but starve no class.
var classes = [ClassCount]struct {
	name   string
	weight int64
}{
	ClassWarm:        {"warm", 16384},
	ClassCandidate:   {"candidate", 2048},
	ClassStandby:     {"standby", 128},
	ClassRead:        {"read", 16},
	ClassMaintenance: {"maintenance", 16},
	ClassArchive:     {"archive", 16},
	ClassBackfill:    {"backfill", 4},
	ClassScrub:       {"scrub", 1},
}

func (c Class) String() string { return classes[c].name }
