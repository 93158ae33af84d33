package history

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// A slot of Checker.offsets holds the record at an offset, as its append number
// and index. A slot of Checker.appends holds an append's first offset, plus one.
const (
	flagAcknowledged = 1 << 63 // in offsets
	flagRead         = 1 << 62 // in offsets
	flagReportedEnd  = 1 << 61 // in offsets: the log was said to end just before it
	flagRefused      = 1 << 63 // in appends
	valueMask        = 1<<61 - 1
)

// Call marks the beginning of a client call.
type Call struct {
	start time.Time
	floor ids.Offset
}

// GetFloor returns the offset below which every record was saved before the call.
func (c Call) GetFloor() ids.Offset { return c.floor }

// AppendCall is an append whose result is not yet recorded.
type AppendCall struct {
	Call
	// ExpectedOffset must be set by the caller if the append is conditional.
	ExpectedOffset *ids.Offset
	number         uint64
	count          uint8
	digests        []digest
}

// BeginCall must precede a read or a query of the saved offset.
func (c *Checker) BeginCall() Call { return Call{start: time.Now(), floor: c.GetFloor()} }

// BeginAppend must precede an append. It takes 1 to MaxRecordCount records, and
// writes an identity and a checksum into each that has at least MinRecordBytes.
func (c *Checker) BeginAppend(records ...[]byte) AppendCall {
	c.mutex.Lock()
	c.lastNumber++
	call := AppendCall{Call: Call{start: time.Now(), floor: c.floor}, number: c.lastNumber, count: uint8(len(records))}
	c.timeline.pendingAppends[call.number] = call.start
	c.mutex.Unlock()
	for index, data := range records {
		recordIdentity{runID: c.runID, number: call.number, index: uint8(index), count: call.count}.encode(data)
		call.digests = append(call.digests, getDigest(data))
	}
	return call
}

// RecordSaved records that an append was acknowledged at offset.
func (c *Checker) RecordSaved(call AppendCall, offset ids.Offset) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Saved++
	c.checkNotDeleted(call.Call, "an append")
	c.recordWait(call, false)
	if c.report.countCheck(PromiseRightAnswers, offset >= call.floor) {
		c.report.describeViolation(PromiseRightAnswers, "append %d received offset %d, but offset %d was saved before it began", call.number, offset, call.floor)
	}
	if expected := call.ExpectedOffset; expected != nil {
		c.report.check(PromiseRightAnswers, offset == *expected, "conditional append %d received offset %d, expected %d", call.number, offset, *expected)
	}
	if offset >= c.options.StartOffset && c.locateAppend(call.number, call.count, offset, flagAcknowledged, "its acknowledgement") {
		for index, sent := range call.digests {
			c.compareDigest(offset+ids.Offset(index), sent, "the writer")
			c.report.MaxRecordBytes = max(c.report.MaxRecordBytes, sent.getLength())
		}
	}
	c.lastSavedNumber = max(c.lastSavedNumber, call.number)
}

// RecordRefused records that an append was refused.
func (c *Checker) RecordRefused(call AppendCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Refused++
	c.recordWait(call, true)
	c.markRefused(call)
}

// RecordConflict records that a conditional append was refused because the log
// ended at endOffset.
func (c *Checker) RecordConflict(call AppendCall, endOffset ids.Offset) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Conflicts++
	delete(c.timeline.pendingAppends, call.number)
	c.report.check(PromiseRightAnswers, call.ExpectedOffset != nil && endOffset != *call.ExpectedOffset,
		"append %d received a conflict although the log's end, offset %d, met its condition", call.number, endOffset)
	c.observeEnd(call.Call, endOffset, "a conflict")
	c.markRefused(call)
}

// RecordUnknown records that an append ended without a known outcome.
func (c *Checker) RecordUnknown(call AppendCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Unknown++
	for _, sent := range call.digests {
		if sent.getLength() < MinRecordBytes {
			c.unknownShortCount++
		}
	}
	c.recordWait(call, true)
}

// RecordFailedPipeline records the appends of a pipeline that had a failure, in
// order of submission. Those that are in the log must be a prefix of them.
func (c *Checker) RecordFailedPipeline(calls []AppendCall) {
	numbers := make([]uint64, len(calls))
	for index, call := range calls {
		numbers[index] = call.number
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failedPipelines = append(c.failedPipelines, numbers)
}

// RecordSavedOffset records the result of a linearizable query.
func (c *Checker) RecordSavedOffset(call Call, savedOffset ids.Offset) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.SavedOffsetQueries++
	c.observeEnd(call, savedOffset, "a query")
}

// RecordRead records that node returned data at offset, where the stream's next
// record was due at expectedOffset.
func (c *Checker) RecordRead(node string, expectedOffset, offset ids.Offset, data []byte) {
	id, intact := decodeIdentity(data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.RecordsRead++
	isShort := len(data) < MinRecordBytes
	if c.report.countCheck(PromiseBytesIntact, intact || isShort) {
		c.report.describeViolation(PromiseBytesIntact, "%s returned %d bytes at offset %d that do not match their checksum", node, len(data), offset)
		return
	}
	if !isShort && c.report.countCheck(PromiseLogsIsolated, id.runID == c.runID) {
		c.report.describeViolation(PromiseLogsIsolated, "%s returned a record at offset %d that was not sent to this log", node, offset)
		return
	}
	sent := (isShort || id.number <= c.lastNumber) && offset >= c.options.StartOffset+ids.Offset(id.index)
	if c.report.countCheck(PromiseReadsArePrefix, sent && offset == expectedOffset) {
		c.report.describeViolation(PromiseReadsArePrefix, "%s returned %d bytes at offset %d (expected offset %d, sent by this run %t)",
			node, len(data), offset, expectedOffset, sent)
	}
	if !sent || !c.raiseFloor(offset+1, node) {
		return
	}
	if !isShort {
		c.locateAppend(id.number, id.count, offset-ids.Offset(id.index), 0, node)
	}
	c.compareDigest(offset, getDigest(data), node)
	*c.getOffsetSlot(offset) |= flagRead
}

// compareDigest checks that the writer and every reader have the same bytes for
// offset. A read may come before the acknowledgement.
func (c *Checker) compareDigest(offset ids.Offset, actual digest, source string) {
	slot := c.digests.getSlot(uint64(offset - c.options.StartOffset))
	if *slot == 0 {
		*slot = uint64(actual)
	} else if c.report.countCheck(PromiseBytesIntact, digest(*slot) == actual) {
		c.report.describeViolation(PromiseBytesIntact, "%s has %v at offset %d, which held %v", source, actual, offset, digest(*slot))
	}
}

// RecordFreshRead records that a read of node, limited to maxLag, ended at
// endOffset. A maxLag of 0 stands for a read that asked for the call's floor.
func (c *Checker) RecordFreshRead(call Call, node string, maxLag time.Duration, endOffset ids.Offset) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	required := call.floor
	if maxLag > 0 {
		required = c.cluster.findFloorAt(call.start.Add(-maxLag))
	}
	c.report.check(PromiseReadsArePrefix, endOffset >= required,
		"a read of %s with max_lag %v ended at offset %d, expected at least %d", node, maxLag, endOffset, required)
}

func (c *Checker) observeEnd(call Call, endOffset ids.Offset, source string) {
	c.checkNotDeleted(call, source)
	c.report.check(PromiseRightAnswers, endOffset >= call.floor,
		"%s returned saved offset %d, but offset %d was saved before it began", source, endOffset, call.floor)
	if c.raiseFloor(endOffset, source) && endOffset >= c.options.StartOffset {
		*c.getOffsetSlot(endOffset) |= flagReportedEnd
	}
}

// raiseFloor ignores an offset that the appends sent so far cannot reach, so
// that one invalid offset neither fills the disk nor fails every later check.
func (c *Checker) raiseFloor(endOffset ids.Offset, source string) (plausible bool) {
	if !c.options.ExternalWriter && endOffset > c.options.StartOffset+ids.Offset(c.lastNumber*MaxRecordCount) {
		c.report.check(PromiseRightAnswers, false, "%s reported offset %d after only %d appends", source, endOffset, c.lastNumber)
		return false
	}
	c.floor = max(c.floor, endOffset)
	return true
}

func (c *Checker) markRefused(call AppendCall) {
	slot := c.appends.getSlot(call.number)
	c.report.check(PromiseStoredOnce, *slot&valueMask == 0, "append %d was refused, but is at offset %d", call.number, *slot&valueMask-1)
	*slot |= flagRefused
}

// locateAppend records that source showed an append at firstOffset. Atomicity
// makes one record evidence for the offsets of all the others.
func (c *Checker) locateAppend(number uint64, count uint8, firstOffset ids.Offset, flags uint64, source string) (plausible bool) {
	if !c.raiseFloor(firstOffset+ids.Offset(count), source) {
		return false
	}
	slot := c.appends.getSlot(number)
	if *slot == 0 {
		*slot = uint64(firstOffset) + 1
	}
	if c.report.countCheck(PromiseStoredOnce, *slot == uint64(firstOffset)+1) {
		c.report.describeViolation(PromiseStoredOnce, "%s shows append %d at offset %d, but it was refused (%t) or is at offset %d",
			source, number, firstOffset, *slot&flagRefused != 0, int64(*slot&valueMask)-1)
	}
	for index := range uint64(count) {
		offset, value := firstOffset+ids.Offset(index), number<<8|index
		slot := c.getOffsetSlot(offset)
		if *slot&valueMask == 0 {
			*slot |= value
		}
		promise := PromiseReadsArePrefix
		if *slot&flagAcknowledged != 0 {
			promise = PromiseSurvivesFailover
		}
		if c.report.countCheck(promise, *slot&valueMask == value) {
			c.report.describeViolation(promise, "%s shows append %d at offset %d, which held append %d", source, number, offset, *slot&valueMask>>8)
		}
		*slot |= flags
	}
	return true
}

func (c *Checker) getOffsetSlot(offset ids.Offset) *uint64 {
	return c.offsets.getSlot(uint64(offset - c.options.StartOffset))
}

// checkFailedPipelines must follow checkOffsets. An append that nobody saw may
// be among the records that were released unread, if there are any.
func (c *Checker) checkFailedPipelines() {
	for _, numbers := range c.failedPipelines {
		for index := 1; index < len(numbers); index++ {
			earlier := *c.appends.getSlot(numbers[index-1]) & valueMask
			later := *c.appends.getSlot(numbers[index]) & valueMask
			c.report.check(PromiseRightAnswers, later == 0 || earlier < later && (earlier > 0 || c.report.ReleasedUnread > 0),
				"pipelined append %d is at offset %d, but append %d is not before it", numbers[index], later-1, numbers[index-1])
		}
	}
}

func (c *Checker) checkOffsets(firstRetained ids.Offset) {
	unattributedCount := 0
	for offset := c.options.StartOffset; offset < c.floor; offset++ {
		slot := *c.getOffsetSlot(offset)
		if slot&flagReportedEnd != 0 {
			c.report.check(PromiseRightAnswers, uint8(slot) == 0, "the log was said to end at offset %d, inside an atomic append", offset)
		}
		wasRead := slot&flagRead != 0
		if wasRead && slot&valueMask == 0 {
			unattributedCount++
		}
		if !wasRead && offset < firstRetained {
			c.report.ReleasedUnread++
		} else if c.report.countCheck(PromiseSurvivesFailover, wasRead) {
			c.report.describeViolation(PromiseSurvivesFailover, "offset %d was saved, but no node returned it", offset)
		}
	}
	c.report.check(PromiseStoredOnce, unattributedCount <= c.unknownShortCount,
		"the log has %d short records that were not acknowledged, but only %d had an unknown outcome", unattributedCount, c.unknownShortCount)
}
