package httpapi

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// A token of version 1 is for `default`. One of version 2 ends with the ID of another log.
	defaultLogTokenVersion = 1
	namedLogTokenVersion   = 2
	producerTokenBytes     = 1 + len(ids.ProducerID{}) + 8
)

// producerToken is what an HTTP client holds in order to retry safely. It
// binds wire.Append's NotBefore to the producer, so that a client cannot
// refresh it for a retry, which could store the append twice. Once the primary
// has dropped the producer's state, every use of the token is "expired".
type producerToken struct {
	id        ids.ProducerID
	notBefore ids.Offset
	// log keeps a retry from reaching a new log of the same name.
	log ids.LogID
}

func (t producerToken) String() string {
	encoded := binary.BigEndian.AppendUint64(append([]byte{defaultLogTokenVersion}, t.id[:]...), uint64(t.notBefore))
	if t.log != ids.DefaultLog {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(t.log))
		encoded[0] = namedLogTokenVersion
	}
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func parseProducerToken(text string) (producerToken, error) {
	encoded, err := base64.RawURLEncoding.Strict().DecodeString(text)
	isDefault := len(encoded) == producerTokenBytes && encoded[0] == defaultLogTokenVersion
	isNamed := len(encoded) == producerTokenBytes+8 && encoded[0] == namedLogTokenVersion
	if err != nil || !isDefault && !isNamed {
		return producerToken{}, errors.New("invalid encoding")
	}
	token := producerToken{id: ids.ProducerID(encoded[1:17]), notBefore: ids.Offset(binary.BigEndian.Uint64(encoded[17:]))}
	if isNamed {
		token.log = ids.LogID(binary.BigEndian.Uint64(encoded[producerTokenBytes:]))
	}
	if token.id == (ids.ProducerID{}) || token.notBefore >= 1<<63 {
		return producerToken{}, errors.New("a reserved value would disable deduplication")
	}
	return token, nil
}

// handleCreateProducer stores nothing: the primary first learns of a producer
// from its first append.
func (a *nodeAPI) handleCreateProducer(writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	bounds, err := a.getBounds(request.Context(), defaultTimeout)
	if err != nil {
		return err
	}
	token := producerToken{id: ids.NewProducerID(), notBefore: bounds.SavedOffset, log: a.node.GetLogID()}
	return writeJSON(writer, map[string]string{"producer": token.String()})
}
