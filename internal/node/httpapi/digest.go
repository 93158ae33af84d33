package httpapi

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const digestField = "Content-Digest"

// digestAlgorithms has the names that RFC 9530 registers.
var digestAlgorithms = map[string]func() hash.Hash{
	"sha-256": sha256.New,
	"sha-512": sha512.New,
	"crc32c":  func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
}

// digestPattern matches a member of a structured dictionary whose value is a byte sequence.
var digestPattern = regexp.MustCompile(`^[ \t]*([a-z*][a-z0-9_.*-]*)=:([A-Za-z0-9+/]*)={0,2}:(?:;.*)?[ \t]*$`)

// verifyDigest compares body with the Content-Digest (RFC 9530) in the header and trailer of its
// request. The RFC lets a recipient ignore the field, but then its sender would trust a check
// that never ran, so a field that has no known algorithm is refused.
func verifyDigest(writer http.ResponseWriter, request *http.Request, body []byte) error {
	lines := slices.Concat(request.Header[digestField], request.Trailer[digestField])
	if _, isAnnounced := request.Trailer[digestField]; len(lines) == 0 && !isAnnounced {
		return nil
	}
	field, computed := strings.Join(lines, ","), map[string][]byte{}
	for member := range strings.SplitSeq(field, ",") {
		algorithm, expected, isValid := parseDigest(member)
		if !isValid {
			return wire.NewError(wire.CodeMalformed, "%s is %.200q, expected a value such as sha-256=:BASE64:", digestField, field)
		}
		newHash, isKnown := digestAlgorithms[algorithm]
		if !isKnown {
			continue
		}
		if computed[algorithm] == nil {
			state := newHash()
			state.Write(body)
			computed[algorithm] = state.Sum(nil)
		}
		if !bytes.Equal(computed[algorithm], expected) {
			return wire.NewError(wire.CodeChecksumMismatch, "the body of %d bytes has the digest %s=:%s:, but %s has %.200q",
				len(body), algorithm, base64.StdEncoding.EncodeToString(computed[algorithm]), digestField, strings.TrimSpace(member))
		}
	}
	if len(computed) == 0 {
		writer.Header().Set("Want-Content-Digest", "sha-256=10, sha-512=5, crc32c=1")
		return wire.NewError(wire.CodeMalformed, "%s is %.200q, expected the algorithm sha-256, sha-512 or crc32c", digestField, field)
	}
	return nil
}

func parseDigest(member string) (algorithm string, digest []byte, isValid bool) {
	match := digestPattern.FindStringSubmatch(member)
	if match == nil {
		return "", nil, false
	}
	digest, err := base64.RawStdEncoding.DecodeString(match[2])
	return match[1], digest, err == nil
}
