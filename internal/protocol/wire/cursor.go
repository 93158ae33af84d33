package wire

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Cursor identifies a record. An offset alone does not:
// a failover with data loss reuses offsets, in a new term, and so does another log or cluster. The
// zero Cursor identifies no record. Its text form, for storing it, is "OFFSET:TERM:CLUSTER" for the
// log `default`, and "OFFSET:TERM:CLUSTER:LOG_NAME:LOG_ID" for any other.
type Cursor struct {
	Offset ids.Offset
	Term   ids.Term
	// Cluster, if empty, is taken for the one that is asked. The text form is then "OFFSET:TERM".
	Cluster ids.ClusterID
	// Log and LogName are zero for the log `default`. Log tells apart the logs that have had LogName.
	Log     ids.LogID
	LogName string
}

// InLog returns c as a cursor of the log with that ID and name.
func (c Cursor) InLog(log ids.LogID, name string) Cursor {
	if log == ids.DefaultLog {
		name = ""
	}
	c.Log, c.LogName = log, name
	return c
}

// CheckLog refuses a cursor of any log but the one with that ID and name. The zero Cursor suits every log.
func (c Cursor) CheckLog(log ids.LogID, name string) *Error {
	switch name = cmp.Or(name, topology.DefaultLogName); {
	case c == Cursor{} || c.Log == log:
		return nil
	case c.LogName == name:
		return NewError(CodeWrongLog, "cursor %s belongs to another log named %q, which has ID %d, expected ID %d: "+
			"the log was deleted and created again, or the cursor is from another cluster", c, name, c.Log, log)
	default:
		return NewError(CodeWrongLog, "cursor %s belongs to log %q, expected log %q", c, cmp.Or(c.LogName, topology.DefaultLogName), name)
	}
}

// clusterPattern matches the result of ids.NewClusterID, but not one that was truncated.
var clusterPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

func (c Cursor) String() string {
	text, _ := c.MarshalText()
	return string(text)
}

// AppendText implements encoding.TextAppender, and never fails.
func (c Cursor) AppendText(buffer []byte) ([]byte, error) {
	buffer = append(strconv.AppendUint(buffer, uint64(c.Offset), 10), ':')
	if buffer = strconv.AppendUint(buffer, uint64(c.Term), 10); c.Cluster != "" || c.Log != ids.DefaultLog {
		buffer = append(append(buffer, ':'), c.Cluster...)
	}
	if c.Log != ids.DefaultLog {
		buffer = append(append(append(buffer, ':'), c.LogName...), ':')
		buffer = strconv.AppendUint(buffer, uint64(c.Log), 10)
	}
	return buffer, nil
}

// MarshalText implements encoding.TextMarshaler, and never fails.
func (c Cursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	offsetText, termText, _ := strings.Cut(string(text), ":")
	termText, cluster, hasCluster := strings.Cut(termText, ":")
	cluster, logText, hasLog := strings.Cut(cluster, ":")
	logName, logText, _ := strings.Cut(logText, ":")
	log, logErr := strconv.ParseUint(logText, 10, 64)
	offset, offsetErr := strconv.ParseUint(offsetText, 10, 64)
	term, termErr := strconv.ParseUint(termText, 10, 64)
	if offsetErr != nil || termErr != nil || hasCluster && !clusterPattern.MatchString(cluster) ||
		hasLog && (logErr != nil || log == 0 || topology.ValidateLogName(logName) != nil) {
		return fmt.Errorf("cursor is %q, expected OFFSET:TERM:CLUSTER or OFFSET:TERM, or OFFSET:TERM:CLUSTER:LOG_NAME:LOG_ID", text)
	}
	parsed := Cursor{Offset: ids.Offset(offset), Term: ids.Term(term), Cluster: ids.ClusterID(cluster), Log: ids.LogID(log), LogName: logName}
	if err := parsed.Validate(); err != nil {
		return err
	}
	*c = parsed
	return nil
}

// Validate refuses a Cursor that is neither zero nor that of a possible record.
func (c Cursor) Validate() error {
	if c.Term == 0 && c != (Cursor{}) || c.Offset == AnyOffset {
		return fmt.Errorf("cursor %s identifies no record: expected the offset and term of one that was read or appended", c)
	}
	return nil
}

// Condition is what an append requires of the end of the log.
type Condition struct {
	// ExpectedOffset is the offset that the first record must get, or AnyOffset.
	ExpectedOffset ids.Offset
	// PreviousTerm is the term that the record before ExpectedOffset must have. It is 0 for a bare offset.
	PreviousTerm ids.Term
	// PreviousCluster, unless 0, is the result of HashCluster for the cluster that supplied PreviousTerm.
	PreviousCluster uint64
}

// NoCondition returns the Condition that every log meets.
func NoCondition() Condition { return Condition{ExpectedOffset: AnyOffset} }

// RequireOffset returns the Condition of a bare offset. No value of expectedOffset makes it unconditional.
func RequireOffset(expectedOffset ids.Offset) Condition {
	return Condition{ExpectedOffset: min(expectedOffset, AnyOffset-1)}
}

// RequireLast returns the Condition that the record of c, a valid Cursor, is the last one. The zero Cursor requires an empty log.
func RequireLast(c Cursor) Condition {
	if c == (Cursor{}) {
		return RequireOffset(0)
	}
	condition := RequireOffset(c.Offset + 1)
	condition.PreviousTerm = c.Term
	if c.Cluster != "" {
		condition.PreviousCluster = HashCluster(c.Cluster)
	}
	return condition
}

// HashCluster returns the fixed-width form of a cluster's ID, which is never 0.
func HashCluster(cluster ids.ClusterID) uint64 { return xxhash.Sum64String(string(cluster)) | 1 }
