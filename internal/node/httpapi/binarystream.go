package httpapi

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// mediaTypeBinaryStream has the frames of mediaTypeBatch, and control frames between them.
	mediaTypeBinaryStream = "application/vnd.epochlog.stream"
	// controlFrameFlag is set in the length of a frame that holds a JSON line instead of a record.
	controlFrameFlag = 1 << 31
)

// recordsLine precedes the record frames of one batch.
type recordsLine struct {
	Type   string     `json:"type"`
	Offset ids.Offset `json:"offset"`
	Count  int        `json:"count"`
	// Cursor is that of the last record.
	Cursor string `json:"cursor"`
	Time   string `json:"time"`
	// IsContinued is true if the read ends inside an append. Otherwise the frames end with a whole one.
	IsContinued bool `json:"continued,omitempty"`
	// CRC32 covers the record frames, lengths included.
	CRC32 uint32 `json:"crc32"`
}

func encodeControlFrame(line any) []byte {
	encoded := encodeLine(line)
	return append(binary.BigEndian.AppendUint32(nil, controlFrameFlag|uint32(len(encoded))), encoded...)
}

// writeBinaryRecords computes each CRC-32 before it verifies the batch, as visitRecords does.
func (s *recordStream) writeBinaryRecords(data *wire.ReadData, output io.Writer) error {
	length := make([]byte, 4)
	var entryEnds []ids.Offset
	for batch, err := range record.Batches(data.Batches) {
		if err != nil {
			return err
		}
		line := recordsLine{Type: "records", Offset: max(data.From, batch.Start.Offset), Time: record.FormatTime(batch.UnixNano)}
		for _, content := range selectRecords(batch, data) {
			binary.BigEndian.PutUint32(length, uint32(len(content)))
			line.CRC32 = crc32.Update(crc32.Update(line.CRC32, crc32.IEEETable, length), crc32.IEEETable, content)
			line.Count++
		}
		if err := batch.Verify(); err != nil {
			return err
		} else if line.Count == 0 {
			continue
		}
		end := line.Offset + ids.Offset(line.Count)
		entryEnds = batch.ListEntryEnds(entryEnds[:0])
		line.Cursor = formatCursor(end-1, batch.Term, s.cursorSuffix)
		line.IsContinued = len(entryEnds) > 0 && end < entryEnds[len(entryEnds)-1] && !slices.Contains(entryEnds, end)
		if _, err := output.Write(encodeControlFrame(line)); err != nil {
			return err
		}
		for _, content := range selectRecords(batch, data) {
			binary.BigEndian.PutUint32(length, uint32(len(content)))
			if _, err := output.Write(length); err != nil {
				return err
			}
			if _, err := output.Write(content); err != nil {
				return err
			}
		}
	}
	return nil
}
