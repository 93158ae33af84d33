package wire

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Cursor identifies a record. An offset alone does not:
// a failover with data loss reuses offsets, in a new term, and so does another cluster. The
// zero Cursor identifies no record. Its text form, for storing it, is "OFFSET:TERM:CLUSTER".
type Cursor struct {
	Offset ids.Offset
	Term   ids.Term
	// Cluster, if empty, is taken for the one that is asked. The text form is then "OFFSET:TERM".
	Cluster ids.ClusterID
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
	if buffer = strconv.AppendUint(buffer, uint64(c.Term), 10); c.Cluster != "" {
		buffer = append(append(buffer, ':'), c.Cluster...)
	}
	return buffer, nil
}

// MarshalText implements encoding.TextMarshaler, and never fails.
func (c Cursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	offsetText, termText, _ := strings.Cut(string(text), ":")
	termText, cluster, hasCluster := strings.Cut(termText, ":")
	offset, offsetErr := strconv.ParseUint(offsetText, 10, 64)
	term, termErr := strconv.ParseUint(termText, 10, 64)
	if offsetErr != nil || termErr != nil || hasCluster && !clusterPattern.MatchString(cluster) {
		return fmt.Errorf("cursor is %q, expected OFFSET:TERM:CLUSTER or OFFSET:TERM", text)
	}
	parsed := Cursor{Offset: ids.Offset(offset), Term: ids.Term(term), Cluster: ids.ClusterID(cluster)}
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
