package client

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Term numbers the periods in which one primary leads. Terms start at 1.
type Term = ids.Term

// Cursor identifies a record, for [ReadOptions.After]. An offset alone does not:
// a failover with data loss reuses offsets, in a new term. The zero Cursor
// identifies no record. Its text form, for storing it, is "OFFSET:TERM".
type Cursor struct {
	Offset Offset
	Term   Term
}

// GetCursor returns the Cursor that resumes a read after r.
func (r Record) GetCursor() Cursor { return Cursor{Offset: r.Offset, Term: r.Term} }

func (c Cursor) String() string {
	text, _ := c.MarshalText()
	return string(text)
}

// AppendText implements encoding.TextAppender, and never fails.
func (c Cursor) AppendText(buffer []byte) ([]byte, error) {
	buffer = append(strconv.AppendUint(buffer, uint64(c.Offset), 10), ':')
	return strconv.AppendUint(buffer, uint64(c.Term), 10), nil
}

// MarshalText implements encoding.TextMarshaler, and never fails.
func (c Cursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	offsetText, termText, _ := strings.Cut(string(text), ":")
	offset, offsetErr := strconv.ParseUint(offsetText, 10, 64)
	term, termErr := strconv.ParseUint(termText, 10, 64)
	if offsetErr != nil || termErr != nil {
		return fmt.Errorf("cursor is %q, expected OFFSET:TERM", text)
	}
	parsed := Cursor{Offset: Offset(offset), Term: Term(term)}
	if err := parsed.validate(); err != nil {
		return err
	}
	*c = parsed
	return nil
}

func (c Cursor) validate() error {
	if c.Term == 0 && c.Offset != 0 || c.Offset == unbounded {
		return fmt.Errorf("cursor %s identifies no record: expected the offset and term of one that was read", c)
	}
	return nil
}
