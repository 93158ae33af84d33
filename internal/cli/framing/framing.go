// Package framing separates records in a byte stream, for the command line.
package framing

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
)

// Format is a way to separate records. It implements pflag.Value.
type Format string

const (
	// Lines ends each record with "\n". Every other byte, "\r" included, is
	// data, so that a file reads back as it was appended.
	Lines Format = "lines"
	// NUL ends each record with a zero byte.
	NUL Format = "nul"
	// Base64 puts each record on a line, in standard base64.
	Base64 Format = "base64"
	// Length puts a big-endian 32-bit length before each record.
	Length Format = "length"
	// Raw has no separator: a whole input is one record.
	Raw Format = "raw"
)

// Names lists the formats, for help texts.
const Names = "lines, nul, base64, length or raw"

const (
	lengthBytes     = 4
	readBufferBytes = 1 << 20
)

// ErrTooLarge reports a record above the limit given to Records.
var ErrTooLarge = errors.New("record is too large")

// Set parses the name of a format.
func (f *Format) Set(name string) error {
	if !slices.Contains([]Format{Lines, NUL, Base64, Length, Raw}, Format(name)) {
		return fmt.Errorf("format is %q, expected %s", name, Names)
	}
	*f = Format(name)
	return nil
}

func (f *Format) String() string { return string(*f) }

// Type implements pflag.Value.
func (*Format) Type() string { return "format" }

func getTerminator(format Format) byte {
	if format == NUL {
		return 0
	}
	return '\n'
}

// AppendRecord appends one encoded record to buffer. It fails if the record
// contains the format's terminator, since it would read as two.
func AppendRecord(buffer []byte, format Format, data []byte) ([]byte, error) {
	switch format {
	case Base64:
		return append(base64.StdEncoding.AppendEncode(buffer, data), '\n'), nil
	case Length:
		return append(binary.BigEndian.AppendUint32(buffer, uint32(len(data))), data...), nil
	case Raw:
		return append(buffer, data...), nil
	case Lines, NUL:
	}
	terminator := getTerminator(format)
	if bytes.IndexByte(data, terminator) >= 0 {
		return buffer, fmt.Errorf("the record contains %q, which format %s cannot represent", terminator, format)
	}
	return append(append(buffer, data...), terminator), nil
}

// Records iterates over the records of input, and stops after the first error.
// Each record is valid until the next. The last needs no terminator.
func Records(input io.Reader, format Format, maxRecordBytes int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		tooLarge := fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, maxRecordBytes)
		maxEncodedBytes := maxRecordBytes + lengthBytes
		if format == Base64 {
			maxEncodedBytes = base64.StdEncoding.EncodedLen(maxEncodedBytes) + len("\r\n")
		}
		source := &failureTracker{Reader: input}
		scanner := bufio.NewScanner(source)
		scanner.Buffer(make([]byte, min(readBufferBytes, maxEncodedBytes)), maxEncodedBytes)
		split := newSplitter(format, maxRecordBytes)
		scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
			// Scanner treats a failed read as the end, and would emit a partial record.
			return split(data, atEOF && !source.hasFailed)
		})
		for scanner.Scan() {
			if len(scanner.Bytes()) > maxRecordBytes {
				yield(nil, tooLarge)
				return
			}
			if !yield(scanner.Bytes(), nil) {
				return
			}
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(nil, tooLarge)
		} else if err != nil {
			yield(nil, err)
		}
	}
}

type failureTracker struct {
	io.Reader
	hasFailed bool
}

func (t *failureTracker) Read(buffer []byte) (int, error) {
	count, err := t.Reader.Read(buffer)
	t.hasFailed = err != nil && !errors.Is(err, io.EOF)
	return count, err
}

func newSplitter(format Format, maxRecordBytes int) bufio.SplitFunc {
	switch format {
	case Length:
		return newLengthSplitter(maxRecordBytes)
	case Base64:
		return newBase64Splitter()
	case Raw:
		return func(data []byte, atEOF bool) (int, []byte, error) {
			if !atEOF {
				return 0, nil, nil
			}
			return len(data), data, bufio.ErrFinalToken
		}
	case Lines, NUL:
	}
	return newTerminatorSplitter(getTerminator(format))
}

func newTerminatorSplitter(terminator byte) bufio.SplitFunc {
	searchedBytes := 0 // Searching a long record again after each read would be quadratic.
	return func(data []byte, atEOF bool) (int, []byte, error) {
		start := searchedBytes
		searchedBytes = 0
		if index := bytes.IndexByte(data[start:], terminator); index >= 0 {
			return start + index + 1, data[:start+index], nil
		}
		if atEOF && len(data) > 0 {
			return len(data), data, nil
		}
		searchedBytes = len(data)
		return 0, nil, nil
	}
}

func newBase64Splitter() bufio.SplitFunc {
	splitLine, decoded := newTerminatorSplitter('\n'), []byte{}
	return func(data []byte, atEOF bool) (int, []byte, error) {
		advance, line, err := splitLine(data, atEOF)
		if line == nil {
			return advance, nil, err
		}
		// An editor may have added a byte order mark or white space.
		decoded, err = base64.StdEncoding.AppendDecode(decoded[:0], bytes.Trim(line, "\ufeff \t\r"))
		return advance, decoded, err
	}
}

func newLengthSplitter(maxRecordBytes int) bufio.SplitFunc {
	return func(data []byte, atEOF bool) (int, []byte, error) {
		if len(data) >= lengthBytes {
			length := int(binary.BigEndian.Uint32(data))
			if length > maxRecordBytes {
				return 0, nil, bufio.ErrTooLong
			}
			if end := lengthBytes + length; end <= len(data) {
				return end, data[lengthBytes:end], nil
			}
		}
		if atEOF && len(data) > 0 {
			return 0, nil, errors.New("the input ends inside a record")
		}
		return 0, nil, nil
	}
}
