package client

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Term numbers the periods in which one primary leads. Terms start at 1.
type Term = ids.Term

// Cursor identifies a record, for [ReadOptions.After]. An offset alone does not:
// a failover with data loss reuses offsets, in a new term, and so does another cluster. The
// zero Cursor identifies no record. Its text form, for storing it, is "OFFSET:TERM:CLUSTER".
type Cursor struct {
	Offset Offset
	Term   Term
	// Cluster, if empty, is taken for the one that is read. The text form is then "OFFSET:TERM".
	Cluster ClusterID
}

// clusterPattern matches the result of ids.NewClusterID, but not one that was truncated.
var clusterPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// GetCursor returns the Cursor that resumes a read after r.
func (r Record) GetCursor() Cursor { return Cursor{Offset: r.Offset, Term: r.Term, Cluster: r.cluster} }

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
	parsed := Cursor{Offset: Offset(offset), Term: Term(term), Cluster: ClusterID(cluster)}
	if err := parsed.validate(); err != nil {
		return err
	}
	*c = parsed
	return nil
}

func (c Cursor) validate() error {
	if c.Term == 0 && c != (Cursor{}) || c.Offset == unbounded {
		return fmt.Errorf("cursor %s identifies no record: expected the offset and term of one that was read", c)
	}
	return nil
}
