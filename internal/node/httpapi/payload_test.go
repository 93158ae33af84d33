package httpapi

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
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

// Whatever decodeJSONBatch accepts, encoding/json must decode to the same records.
func FuzzDecodeJSONBatch(f *testing.F) {
	f.Add([]byte(`{"records":[{"text":"a\u00e9\n"},{"base64":"AP/+YQ=="},{"base64":"YW\nJj"},{"base64":""}]}`))
	f.Add([]byte(`{"records":[{"text":"a"},]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		payload, recordCount, err := decodeJSONBatch(slices.Clone(body))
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
		payload, recordCount, err := decodeBinaryBatch(slices.Clone(body))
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
	for _, test := range []struct {
		name   string
		body   []byte
		decode func([]byte) error
	}{
		{"binary", encodeBinaryBatch(slices.Repeat([]string{string(content)}, 256)),
			func(body []byte) error { _, _, err := decodeBinaryBatch(body); return err }},
		{"jsontext", base64Body, func(body []byte) error { _, _, err := decodeJSONBatch(body); return err }},
		{"encoding_json", base64Body, func(body []byte) error { return json.Unmarshal(body, new(jsonBatch)) }},
	} {
		b.Run(test.name, func(b *testing.B) {
			b.SetBytes(int64(256 * len(content)))
			b.ReportAllocs()
			body := slices.Clone(test.body)
			for b.Loop() {
				copy(body, test.body)
				require.NoError(b, test.decode(body))
			}
		})
	}
}
