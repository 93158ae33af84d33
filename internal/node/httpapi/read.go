package httpapi

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// firstCursorPrefix is OFFSET:TERM: for offset 0 and term 1.
const firstCursorPrefix = "0:1:"

// lagReport is a wire.Lag with its staleness in seconds.
type lagReport struct {
	Records uint64 `json:"records"`
	Bytes   uint64 `json:"bytes"`
	// Seconds is nil if the node knows no bound.
	Seconds *float64 `json:"seconds"`
}

func newLagReport(lag wire.Lag) lagReport {
	return lagReport{Records: lag.Records, Bytes: lag.Bytes, Seconds: lag.GetSeconds()}
}

// handleReadStream streams records as JSON lines. The last line has the type
// "end" or "error".
func (a *nodeAPI) handleReadStream(writer http.ResponseWriter, request *http.Request) error {
	parameters := newQuery(request, "from", "after", "since", "count", "follow", "previous_term", "previous_cluster", "encoding",
		"min_offset", "max_lag", "allow_unconfirmed")
	message := parseFreshness(parameters)
	message.From = getOptionalOffset(parameters, "from")
	message.Since = parseParameter(parameters, "since", "an RFC 3339 time or an age such as 90m", func(text string) (time.Time, error) {
		return units.ParseTime(text, time.Now())
	})
	if parameters.has("since") && (parameters.has("from") || parameters.has("previous_term")) {
		parameters.recordError("query parameter since excludes from and previous_term")
	}
	message.Follow = parameters.getBool("follow")
	if message.PreviousTerm = ids.Term(parameters.getUint("previous_term")); message.PreviousTerm != 0 && message.From == nil {
		parameters.recordError("query parameter previous_term requires from")
	}
	message.PreviousCluster = a.getPreviousCluster(parameters)
	if parameters.has("previous_cluster") && message.From == nil {
		parameters.recordError("query parameter previous_cluster requires from")
	}
	if parameters.has("after") && (parameters.has("from") || parameters.has("since")) {
		parameters.recordError("query parameter after excludes from and since")
	}
	if after := a.checkCursor(parameters, parameters.getCursor("after")); after != (wire.Cursor{}) {
		message.From, message.PreviousTerm, message.PreviousCluster = new(after.Offset+1), after.Term, after.Cluster
	}
	if message.Count = parameters.getUint("count"); message.Count == 0 && parameters.has("count") {
		parameters.recordError("query parameter count is 0, expected a positive integer")
	}
	encoding := parameters.getString("encoding")
	if parameters.has("encoding") && encoding != "base64" && encoding != "text" && encoding != "binary" {
		parameters.recordError("query parameter encoding is %q, expected base64, text or binary", encoding)
	}
	if parameters.err != nil {
		return parameters.err
	}

	writer.Header().Set("Epochlog-Cluster", a.formatCursorSuffix())
	stream := &recordStream{
		responseSender: responseSender{writer}, cursorSuffix: a.formatCursorSuffix(),
		prefersText: encoding == "text", isBinary: encoding == "binary",
	}
	err := a.readRecords(request, message, stream)
	switch {
	case err == nil:
		stream.writeEnd()
	case stream.started:
		if !errors.Is(err, wire.ErrIncompleteMessage) {
			stream.writeFailure(err)
		}
		// Closing without the final chunk makes the failure an error for every
		// HTTP client, even one that looks only at record lines.
		panic(http.ErrAbortHandler)
	}
	return err
}

// readRecords ends with a refusal once the client loses the right to read.
func (a *nodeAPI) readRecords(request *http.Request, message wire.ReadRequest, sink wire.ReadSink) error {
	return a.node.RunRead(request.Context(), new(getIdentity(request)), &message, func(ctx context.Context) error {
		return a.node.Read(ctx, message, sink)
	})
}

// formatCursorSuffix returns what follows OFFSET:TERM: in the cursors of this log, so a reader builds those of every log alike.
func (a *nodeAPI) formatCursorSuffix() string {
	cursor := wire.Cursor{Term: 1, Cluster: a.process.Cluster}.InLog(a.node.GetLogID(), a.logName)
	return strings.TrimPrefix(cursor.String(), firstCursorPrefix)
}

func formatCursor(offset ids.Offset, term ids.Term, suffix string) string {
	return fmt.Sprintf("%d:%d:%s", offset, term, suffix)
}

// getPreviousCluster parses a result of formatCursorSuffix, which must be that of this log.
func (a *nodeAPI) getPreviousCluster(parameters *query) ids.ClusterID {
	suffix := parameters.getString("previous_cluster")
	if suffix == "" || a.node.GetLogID() == ids.DefaultLog && !strings.Contains(suffix, ":") {
		return ids.ClusterID(suffix)
	}
	cursor := parseParameter(parameters, "previous_cluster", "the header Epochlog-Cluster of a read", func(text string) (cursor wire.Cursor, err error) {
		err = cursor.UnmarshalText([]byte(firstCursorPrefix + text))
		return cursor, err
	})
	return a.checkCursor(parameters, cursor).Cluster
}

// handleReadRecord sends one record as it is stored.
func (a *nodeAPI) handleReadRecord(writer http.ResponseWriter, request *http.Request) error {
	value, err := strconv.ParseUint(request.PathValue("offset"), 10, 63)
	if err != nil {
		return wire.NewError(wire.CodeMalformed, "offset is %q, expected a non-negative integer below 2^63", request.PathValue("offset"))
	}
	offset := ids.Offset(value)
	parameters := newQuery(request, "min_offset", "max_lag", "allow_unconfirmed")
	message := parseFreshness(parameters)
	if parameters.err != nil {
		return parameters.err
	}
	message.From, message.Count, message.RequiresRecord = &offset, 1, true

	sink := &singleRecordSink{responseSender: responseSender{writer}, cursorSuffix: a.formatCursorSuffix()}
	err = a.readRecords(request, message, sink)
	switch {
	case sink.isFound:
		return nil
	case err != nil:
		return err
	default:
		return wire.NewError(wire.CodeOutOfRange, "this node has no saved record at offset %d yet", offset)
	}
}

// singleRecordSink is the wire.ReadSink that makes one record the response body.
type singleRecordSink struct {
	responseSender
	cursorSuffix string
	isFound      bool
}

func (s *singleRecordSink) Encode(data *wire.ReadData, output io.Writer) error {
	return visitRecords(data, func(offset ids.Offset, batch *visitedBatch, content []byte, checksum uint32) error {
		s.isFound = true
		header := s.writer.Header()
		header.Set("Content-Type", mediaTypeRecord)
		header.Set("Content-Length", strconv.Itoa(len(content)))
		header.Set("Epochlog-Crc32", strconv.FormatUint(uint64(checksum), 10))
		header.Set("Epochlog-Cursor", formatCursor(offset, batch.Term, s.cursorSuffix))
		header.Set("Epochlog-Term", strconv.FormatUint(uint64(batch.Term), 10))
		header.Set("Epochlog-Time", record.FormatTime(batch.UnixNano))
		if batch.isContinued {
			header.Set("Epochlog-Continued", "true")
		}
		header.Set("Epochlog-Lag-Records", strconv.FormatUint(data.Lag.Records, 10))
		header.Set("Epochlog-Lag-Bytes", strconv.FormatUint(data.Lag.Bytes, 10))
		if seconds := data.Lag.GetSeconds(); seconds != nil {
			header.Set("Epochlog-Lag-Seconds", strconv.FormatFloat(*seconds, 'f', -1, 64))
		}
		_, err := output.Write(content)
		return err
	})
}

func parseFreshness(parameters *query) wire.ReadRequest {
	return wire.ReadRequest{
		MinOffset:        getOptionalOffset(parameters, "min_offset"),
		MaxLag:           parameters.getDuration("max_lag"),
		AllowUnconfirmed: parameters.getBool("allow_unconfirmed"),
	}
}

func getOptionalOffset(parameters *query, name string) *ids.Offset {
	if !parameters.has(name) {
		return nil
	}
	return new(ids.Offset(parameters.getUint(name)))
}

// visitedBatch is the batch of the record that visitRecords has reached.
type visitedBatch struct {
	record.Header
	// isContinued is true if the next record belongs to the same entry.
	isContinued bool
}

// visitRecords calls visit for each record in [data.From, data.To), with the CRC-32 for its reader to verify.
// That is computed before the batch is verified, so the record always has one checksum or the other.
func visitRecords(data *wire.ReadData, visit func(ids.Offset, *visitedBatch, []byte, uint32) error) error {
	var checksums []uint32
	var entryEnds []ids.Offset
	var visited visitedBatch
	for batch, err := range record.Batches(data.Batches) {
		if err != nil {
			return err
		}
		checksums = checksums[:0]
		for _, content := range selectRecords(batch, data) {
			checksums = append(checksums, crc32.ChecksumIEEE(content))
		}
		if err := batch.Verify(); err != nil {
			return err
		}
		visited.Header, entryEnds = batch.Header, batch.ListEntryEnds(entryEnds[:0])
		ends := entryEnds
		for offset, content := range selectRecords(batch, data) {
			for len(ends) > 0 && ends[0] <= offset {
				ends = ends[1:]
			}
			visited.isContinued = len(ends) > 0 && offset+1 < ends[0]
			index := int(offset - max(data.From, batch.Start.Offset))
			if index >= len(checksums) {
				return record.ErrCorrupt
			}
			if err := visit(offset, &visited, content, checksums[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func selectRecords(batch record.Batch, data *wire.ReadData) iter.Seq2[ids.Offset, []byte] {
	return func(yield func(ids.Offset, []byte) bool) {
		for offset, content := range batch.Records() {
			if offset >= data.To || offset >= data.From && !yield(offset, content) {
				return
			}
		}
	}
}
