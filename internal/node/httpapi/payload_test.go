package httpapi

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type jsonBatch struct {
	Records []jsonRecord `json:"records"`
}

type jsonRecord struct {
	Text   string `json:"text,omitempty"`
	Base64 []byte `json:"base64,omitempty"`
}

func encodeBinaryBatch(records []string) (body []byte) {
	for _, content := range records {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(content))), content...)
	}
	return body
}

// A bit flips in the body or in the payload, after the first or the second pass of the decoder.
func TestDamageInMemoryNeverGetsAValidChecksum(t *testing.T) {
	for mediaType, content := range map[string][]byte{
		mediaTypeRecord: []byte("admit 17"), mediaTypeBatch: encodeBinaryBatch([]string{"admit 17"}), mediaTypeJSON: []byte(`{"records":[{"text":"admit 17"}]}`),
	} {
		for _, damage := range []struct {
			passCount int
			isInBody  bool
		}{{0, true}, {1, true}, {2, true}, {1, false}, {2, false}} {
			body := &checkedBody{data: make([]byte, 0, len(content)+1)}
			require.Equal(t, "the end of the body", body.fillBuffer(iotest.OneByteReader(bytes.NewReader(content))), io.EOF)
			passCount, format := 0, bodyFormats[mediaType]
			flipBit := func(target []byte) {
				if damage.isInBody {
					target = body.data
				}
				if passCount == damage.passCount {
					target[bytes.Index(target, []byte("17"))] ^= 2
				}
			}
			flipBit(nil)
			format.decode = func(output record.Payload, data []byte) (record.Payload, int, error) {
				payload, recordCount, err := bodyFormats[mediaType].decode(output, data)
				passCount++
				flipBit(payload)
				return payload, recordCount, err
			}
			var message wire.Append
			_, err := format.fillAppend(&message, body)
			if !errors.Is(err, &wire.Error{Code: wire.CodeChecksumMismatch}) && message.Payload.ComputeChecksum() == message.Checksum {
				t.Errorf("%s with damage %+v gave the records %q and the error %v, expected a checksum mismatch", mediaType, damage, listRecords(message.Payload), err)
			}
		}
	}
}

// Whatever decodeJSONBatch accepts, encoding/json must decode to the same records.
func FuzzDecodeJSONBatch(f *testing.F) {
	f.Add([]byte(`{"records":[{"text":"a\u00e9\n"},{"base64":"AP/+YQ=="},{"base64":"YW\nJj"},{"base64":""}]}`))
	f.Add([]byte(`{"records":[{"text":"a"},]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		payload, recordCount, err := decodeJSONBatch(nil, body)
		if err != nil {
			return
		}
		var batch jsonBatch
		require.NoError(t, json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &batch))
		var expected []string
		for _, entry := range batch.Records {
			expected = append(expected, entry.Text+string(entry.Base64))
		}
		if actual := listRecords(payload); !slices.Equal(actual, expected) || recordCount != len(expected) {
			t.Fatalf("%d records %q, expected %q", recordCount, actual, expected)
		}
	})
}

func FuzzDecodeBinaryBatch(f *testing.F) {
	f.Add(encodeBinaryBatch([]string{"a", "", string(make([]byte, 300)), "b"}))
	f.Add([]byte{0, 0, 0, 9, 1})
	f.Fuzz(func(t *testing.T, body []byte) {
		payload, recordCount, err := decodeBinaryBatch(nil, body)
		if err != nil {
			return
		}
		if records := listRecords(payload); !bytes.Equal(encodeBinaryBatch(records), body) || recordCount != len(records) {
			t.Fatalf("%d records %q do not encode to %q", recordCount, records, body)
		}
	})
}

func BenchmarkDecodeBatch(b *testing.B) {
	content := bytes.Repeat([]byte("0123456789abcdef"), 64)
	base64Body, err := json.Marshal(jsonBatch{slices.Repeat([]jsonRecord{{Base64: content}}, 256)})
	require.NoError(b, err)
	output := make(record.Payload, 0, len(base64Body))
	for _, test := range []struct {
		name   string
		body   []byte
		decode func([]byte) error
	}{
		{"binary", encodeBinaryBatch(slices.Repeat([]string{string(content)}, 256)),
			func(body []byte) error { _, _, err := decodeBinaryBatch(output, body); return err }},
		{"jsontext", base64Body, func(body []byte) error { _, _, err := decodeJSONBatch(output, body); return err }},
		{"encoding_json", base64Body, func(body []byte) error { return json.Unmarshal(body, new(jsonBatch)) }},
	} {
		b.Run(test.name, func(b *testing.B) {
			b.SetBytes(int64(256 * len(content)))
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, test.decode(test.body))
			}
		})
	}
}
