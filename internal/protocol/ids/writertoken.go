package ids

import (
	"fmt"
	"strconv"
	"strings"
)

// WriterToken identifies one writer fence. Its text form is "EPOCH-HASH", and that of the zero value, which is no token, is empty.
type WriterToken struct {
	// Epoch is that of the fence, so a later token of the same cluster and log has a higher one.
	Epoch Epoch
	// Hash tells apart the fences of different logs, clusters and lost epochs.
	Hash uint64
}

// IsZero reports whether t is no token.
func (t WriterToken) IsZero() bool { return t == WriterToken{} }

func (t WriterToken) String() string {
	if t.IsZero() {
		return ""
	}
	return fmt.Sprintf("%d-%016x", t.Epoch, t.Hash)
}

// ParseWriterToken is the inverse of String, except that it refuses the empty text.
func ParseWriterToken(text string) (WriterToken, error) {
	epochText, hashText, _ := strings.Cut(text, "-")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	hash, hashErr := strconv.ParseUint(hashText, 16, 64)
	token := WriterToken{Epoch(epoch), hash}
	if epochErr != nil || hashErr != nil || epoch == 0 || token.String() != text {
		return WriterToken{}, fmt.Errorf("writer token is %.64q, expected EPOCH-HASH as a writer fence returns it", text)
	}
	return token, nil
}

// MarshalText implements encoding.TextMarshaler, and never fails.
func (t WriterToken) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *WriterToken) UnmarshalText(text []byte) (err error) {
	if *t = (WriterToken{}); len(text) > 0 {
		*t, err = ParseWriterToken(string(text))
	}
	return err
}
