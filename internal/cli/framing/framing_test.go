package framing

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func readAll(input io.Reader, format Format, maxRecordBytes int) ([]string, error) {
	var records []string
	for data, err := range Records(input, format, maxRecordBytes) {
		if err != nil {
			return records, err
		}
		records = append(records, string(data))
	}
	return records, nil
}

func TestRecords(t *testing.T) {
	for _, test := range []struct {
		format        Format
		input         string
		expected      []string
		expectedError string
	}{
		{Lines, "", nil, ""},
		{Lines, "a\r\n\nb", []string{"a\r", "", "b"}, ""},
		{Lines, "12345678\n123456789\n", []string{"12345678"}, "the limit is 8 bytes"},
		{Lines, "a\n" + strings.Repeat("x", 100), []string{"a"}, "the limit is 8 bytes"},
		{NUL, "a\nb\x00c\x00", []string{"a\nb", "c"}, ""},
		{Base64, "\ufeffYQ==\r\n\r\nMTIzNDU2Nzg=", []string{"a", "", "12345678"}, ""},
		{Base64, "YQ== \n\t\n Yg==\n", []string{"a", "", "b"}, ""},
		{Base64, "YQ==\n!\n", []string{"a"}, "illegal base64"},
		{Length, "\x00\x00\x00\x00\x00\x00\x00\x0812345678", []string{"", "12345678"}, ""},
		{Length, "\x00\x00\x00\x02a", nil, "ends inside a record"},
		{Length, "\xff\xff\xff\xff", nil, "the limit is 8 bytes"},
		{Raw, "a\nb\n", []string{"a\nb\n"}, ""},
		{Raw, "", []string{""}, ""},
		{Raw, "123456789", nil, "the limit is 8 bytes"},
	} {
		for _, input := range []io.Reader{strings.NewReader(test.input), iotest.OneByteReader(strings.NewReader(test.input))} {
			actual, err := readAll(input, test.format, 8)
			if !slices.Equal(actual, test.expected) || (err == nil) != (test.expectedError == "") ||
				err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s %q: records are %q with error %v, expected %q and error %q", test.format, test.input, actual, err, test.expected, test.expectedError)
			}
		}
	}
}

func TestFailedReadYieldsNoPartialRecord(t *testing.T) {
	actual, err := readAll(io.MultiReader(strings.NewReader("whole\npart"), iotest.ErrReader(io.ErrClosedPipe)), Lines, 8)
	if !slices.Equal(actual, []string{"whole"}) || !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("records are %q with error %v, expected only the whole one and the read error", actual, err)
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("plain"), []byte("new\nline"))
	f.Add([]byte{}, []byte{0, '\r'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, format := range []Format{Lines, NUL, Base64, Length} {
			var encoded []byte
			var expected []string
			for _, data := range [][]byte{first, second} {
				var err error
				if encoded, err = AppendRecord(encoded, format, data); err == nil {
					expected = append(expected, string(data))
				}
			}
			actual, err := readAll(bytes.NewReader(encoded), format, len(first)+len(second))
			if err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("%s: records are %q with error %v, expected %q", format, actual, err, expected)
			}
		}
	})
}
