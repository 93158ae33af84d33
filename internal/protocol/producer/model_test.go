package producer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const modelMaxRecordBytes = 20

// modelPrimary follows the rules in the comments of package wire.
type modelPrimary struct {
	log          []string
	lastSequence ids.Sequence
	offsets      map[ids.Sequence]ids.Offset
	// addedLimitBytes raises the record limit.
	addedLimitBytes int
}

func (m *modelPrimary) handleAppend(request wire.Append) wire.AppendResult {
	result := wire.AppendResult{Sequence: request.Sequence, Offset: ids.Offset(len(m.log))}
	_, largestBytes, _ := request.Payload.Measure()
	offset, isStored := m.offsets[request.Sequence]
	switch {
	case request.Checksum != request.Payload.ComputeChecksum():
		panic("the checksum does not match the payload")
	case largestBytes > modelMaxRecordBytes+m.addedLimitBytes:
		result.Code = wire.CodeTooLarge
	case isStored:
		result.Offset = offset
	case request.Sequence < m.lastSequence:
		result.Code = wire.CodeStaleSequence
	case request.Sequence != m.lastSequence+1 && request.UnresolvedCount > 0:
		result.Code = wire.CodeOutOfOrder
	case request.ExpectedOffset != wire.AnyOffset && request.ExpectedOffset != result.Offset:
		result.Code = wire.CodeConflict
	default:
		m.lastSequence, m.offsets[request.Sequence] = request.Sequence, result.Offset
		for data := range request.Payload.Records() {
			m.log = append(m.log, string(data))
		}
	}
	return result
}

type modelAppend struct {
	stream          *Stream
	records         []string
	expectedOffset  ids.Offset
	completionCount int
	offset          ids.Offset
	err             error
}

// model connects a Producer to a modelPrimary by a network that delays and
// loses messages, and delivers requests of abandoned connections late.
type model struct {
	t         *testing.T
	seed      uint64
	random    *rand.Rand
	producer  *Producer
	primary   modelPrimary
	requests  []wire.Append
	results   []wire.AppendResult
	late      [][]wire.Append
	appends   []*modelAppend
	pipelines [3]*Stream
	// nextExpected continues the pipeline's chain of conditional appends.
	nextExpected ids.Offset
	// announcedLimit is the record limit that the Producer learns.
	announcedLimit int64
}

func (m *model) failf(format string, values ...any) {
	m.t.Helper()
	m.t.Fatalf("seed %d: %s", m.seed, fmt.Sprintf(format, values...))
}

func (m *model) submit() {
	pipeline := &m.pipelines[m.random.IntN(1+int(m.seed%3))]
	if *pipeline == nil || (*pipeline).Err != nil {
		*pipeline, m.nextExpected = &Stream{Ordered: true}, ids.Offset(len(m.primary.log))
	}
	submitted := &modelAppend{stream: *pipeline, expectedOffset: wire.AnyOffset}
	if m.random.IntN(2) == 0 {
		submitted.stream = new(Stream)
	}
	if m.random.IntN(8<<(m.seed%5)) == 0 {
		submitted.expectedOffset = m.nextExpected
	}
	var records [][]byte
	for index := range 1 + m.random.IntN(3) {
		data := fmt.Appendf(nil, "%d.%d", len(m.appends), index)
		if m.random.IntN(100) == 0 {
			data = append(data, make([]byte, modelMaxRecordBytes)...)
		}
		records, submitted.records = append(records, data), append(submitted.records, string(data))
	}
	m.nextExpected += ids.Offset(len(records))
	m.appends = append(m.appends, submitted)
	done := func(offset ids.Offset, err error) {
		submitted.completionCount++
		submitted.offset, submitted.err = offset, err
	}
	earlier := m.appends[:len(m.appends)-1]
	complete := func(offset ids.Offset, err error) {
		if slices.ContainsFunc(earlier, func(other *modelAppend) bool { return other.stream == submitted.stream && other.completionCount == 0 }) {
			m.failf("append %q completed before an earlier one of its pipeline", submitted.records)
		}
		done(offset, err)
	}
	condition := wire.Condition{ExpectedOffset: submitted.expectedOffset}
	m.producer.Enqueue(submitted.stream, condition, records, OffsetCallback(complete), func(err error) {
		if err != nil {
			done(0, err)
		}
	})
}

func (m *model) send() {
	if m.producer.IsAwaitingResume() {
		m.producer.Resume()
	}
	if request, ok := m.producer.Next(); ok {
		if request.UnresolvedCount < 0 || request.UnresolvedCount >= wire.MaxUnresolvedAppends {
			m.failf("UnresolvedCount is %d", request.UnresolvedCount)
		}
		request.Payload = bytes.Clone(request.Payload)
		m.requests = append(m.requests, request)
	}
}

func (m *model) serve(hasFaults bool) {
	if len(m.requests) == 0 {
		return
	}
	request := m.requests[0]
	m.requests = m.requests[1:]
	result := wire.AppendResult{Sequence: request.Sequence, Code: wire.CodeUnavailable}
	if !hasFaults || m.random.IntN(10) > 0 {
		result = m.primary.handleAppend(request)
	} else if m.random.IntN(4) == 0 {
		result.Code = wire.CodeForbidden // Any request can fail for good.
	}
	if hasFaults && m.random.IntN(30) == 0 {
		result.Code = wire.CodeDeposed
	}
	m.results = append(m.results, result)
}

func (m *model) receive() {
	if len(m.results) > 0 {
		index := m.random.IntN(len(m.results))
		m.producer.HandleResult(m.results[index])
		m.results = slices.Delete(m.results, index, index+1)
	}
	for _, completion := range m.producer.TakeCompletions(nil) {
		completion.Done.Complete(completion.Outcome)
	}
}

func (m *model) injectFault() {
	switch m.random.IntN(7) {
	case 0:
		m.late, m.requests, m.results = append(m.late, m.requests), nil, nil
		m.producer.Connect(0, m.announcedLimit)
	case 1:
		m.producer.Cancel(m.appends[max(0, len(m.appends)-1-m.random.IntN(8))].stream, context.Canceled)
	case 2:
		m.producer.Stop(m.appends[max(0, len(m.appends)-1-m.random.IntN(8))].stream, context.Canceled)
	case 4:
		m.producer.ReportStall()
	case 3:
		m.primary.log = append(m.primary.log, "")
	default:
		m.deliverLate()
	}
}

func (m *model) deliverLate() {
	for index, requests := range m.late {
		if len(requests) > 0 && m.random.IntN(2) == 0 {
			m.primary.handleAppend(requests[0])
			m.late[index] = requests[1:]
		}
	}
}

func (m *model) check(outcomeCounts map[string]int) {
	offsets := make(map[string]int)
	for offset, data := range m.primary.log {
		if _, isRepeated := offsets[data]; isRepeated && data != "" {
			m.failf("record %q is stored twice", data)
		}
		offsets[data] = offset
	}
	lastOffset, hasGap := -1, make(map[*Stream]bool)
	for _, submitted := range m.appends {
		offset, isStored := offsets[submitted.records[0]]
		outcome := "saved"
		switch {
		case submitted.completionCount != 1:
			m.failf("append %q completed %d times", submitted.records, submitted.completionCount)
		case errors.Is(submitted.err, ErrUnknown):
			outcome = "unknown"
		case errors.Is(submitted.err, ErrRefused) && !isStored:
			outcome = "refused"
		case submitted.err != nil || !isStored || ids.Offset(offset) != submitted.offset:
			m.failf("append %q ended with offset %d and error %v; stored: %t, at %d", submitted.records, submitted.offset, submitted.err, isStored, offset)
		}
		outcomeCounts[outcome]++
		if !isStored {
			hasGap[submitted.stream] = true
			continue
		}
		if offset <= lastOffset || hasGap[submitted.stream] || !slices.Equal(m.primary.log[offset:][:len(submitted.records)], submitted.records) {
			m.failf("append %q is stored out of order, after a gap or in part, at offset %d", submitted.records, offset)
		}
		if submitted.expectedOffset != wire.AnyOffset && submitted.expectedOffset != ids.Offset(offset) {
			m.failf("append %q is at offset %d, expected %d", submitted.records, offset, submitted.expectedOffset)
		}
		lastOffset = offset
	}
	if bufferedBytes := m.producer.GetBufferedBytes(); bufferedBytes != 0 {
		m.failf("an idle producer buffers %d bytes", bufferedBytes)
	}
}

func TestOutcomesMatchTheLogUnderFaults(t *testing.T) { runModels(t, modelMaxRecordBytes) }

func TestOutcomesMatchTheLogAfterTheRecordLimitIsLowered(t *testing.T) { runModels(t, 1<<20) }

func runModels(t *testing.T, announcedLimit int64) {
	outcomeCounts := make(map[string]int)
	for seed := range uint64(3000) {
		m := &model{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), producer: New(ids.ProducerID{1}, 100<<(seed%8))}
		m.primary.offsets = make(map[ids.Sequence]ids.Offset)
		m.announcedLimit = announcedLimit
		m.producer.Connect(0, announcedLimit)
		m.submit()
		actions := []func(){m.submit, m.injectFault, m.send, m.send, func() { m.serve(true) }, func() { m.serve(true) }, m.receive, m.receive}
		for range 300 {
			actions[m.random.IntN(len(actions))]()
		}
		for range 1000 {
			m.send()
			m.serve(false)
			m.receive()
			m.deliverLate()
		}
		m.check(outcomeCounts)
	}
	if len(outcomeCounts) != 3 {
		t.Fatalf("outcomes are %v, expected all three", outcomeCounts)
	}
}
