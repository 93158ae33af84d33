package backfill

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const ownID = 50

var errRefused = errors.New("refused")

func newRange(from, to ids.Position) ids.Range {
	return ids.Range{First: ids.Point{Position: from}, End: ids.Point{Position: to}}
}

func newSource(id ids.MemberID, distance Distance, from, to ids.Position) Source {
	return Source{
		Endpoint: wire.Endpoint{Name: fmt.Sprint("n", id)}, Member: id, Distance: distance, IsLocal: distance <= distanceLocalSync,
		Ranges: ids.RangeSet{newRange(from, to)}, Tail: ids.UnboundedPoint,
	}
}

func newNeed(from, to ids.Position, sources ...Source) Need {
	return Need{Request: wire.Fetch{Member: ownID, From: from, To: to}, Sources: sources, StripeBytes: 10, FreeBytes: math.MaxInt64}
}

func formatTransfers(transfers []*Transfer) string {
	var words []string
	for _, transfer := range transfers {
		words = append(words, fmt.Sprintf("%s:%d-%d", transfer.Source.Name, transfer.Request.From, transfer.Request.To))
	}
	return strings.Join(words, " ")
}

func isCanceled(transfer *Transfer) bool {
	select {
	case <-transfer.Canceled:
		return true
	default:
		return false
	}
}

func TestFirstTransfers(t *testing.T) {
	local, peer, remote := newSource(1, distanceLocal, 0, 100), newSource(2, distanceLocal, 0, 100), newSource(3, distanceRemote, 0, 100)
	flushing := newSource(1, distanceLocal, 0, 90)
	flushing.Tail.Position = 90
	for name, test := range map[string]struct {
		priority                wire.Priority
		sources                 []Source
		change                  func(*Need)
		expected, blockedReason string
		isStuck                 bool
	}{
		"history is newest first":      {sources: []Source{remote, local}, expected: "n1:90-100 n1:80-90 n1:70-80 n1:60-70"},
		"catch-up is oldest first":     {priority: wire.PriorityCatchUp, sources: []Source{remote, local}, expected: "n1:0-10 n1:10-20 n1:20-30 n1:30-40 n1:40-50 n1:50-60 n1:60-70 n1:70-80"},
		"equal sources share the work": {priority: wire.PriorityRepair, sources: []Source{local, peer}, expected: "n1:0-10 n2:10-20 n1:20-30 n2:30-40 n1:40-50 n2:50-60 n1:60-70 n2:70-80"},
		"a stripe ends with its source's range": {
			sources: []Source{newSource(1, distanceLocal, 85, 100), remote}, expected: "n1:90-100 n1:85-90 n3:75-85 n3:65-75 n3:55-65 n3:45-55 n3:35-45 n3:25-35",
		},
		"a stripe ends where a nearer source starts": {
			priority: wire.PriorityCatchUp, sources: []Source{newSource(1, distanceLocal, 15, 100), remote}, expected: "n3:0-10 n3:10-15 n1:15-25 n1:25-35 n1:35-45 n1:45-55 n1:55-65 n1:65-75",
		},
		"unflushed log narrows the window": {
			priority: wire.PriorityCatchUp, sources: []Source{local}, change: func(need *Need) { need.UnflushedBytes = 145 }, expected: "n1:0-10 n1:10-20",
		},
		"free space bounds history":                 {sources: []Source{local}, change: func(need *Need) { need.FreeBytes = 25 }, expected: "n1:90-100 n1:80-90"},
		"a full disk is stuck":                      {sources: []Source{local}, change: func(need *Need) { need.FreeBytes = 5 }, blockedReason: "5 bytes free", isStuck: true},
		"no source is stuck":                        {blockedReason: "no reachable holder has position 99", isStuck: true},
		"a local peer is about to have the segment": {sources: []Source{flushing, remote}, blockedReason: "n1"},
		"the lowest ID imports": {
			sources: []Source{remote}, blockedReason: "n7",
			change: func(need *Need) { need.Importers = []Importer{{Name: "n7", Member: 7, Range: newRange(0, 100)}} },
		},
		"a higher ID that has begun imports": {
			sources: []Source{remote}, blockedReason: "n70",
			change: func(need *Need) { need.Importers = []Importer{{"n70", 70, newRange(0, 100), true}} },
		},
		"a higher ID that has not begun does not import": {
			sources: []Source{remote}, expected: "n3:90-100 n3:80-90 n3:70-80 n3:60-70 n3:50-60 n3:40-50 n3:30-40 n3:20-30",
			change: func(need *Need) { need.Importers = []Importer{{"n70", 70, newRange(0, 100), false}} },
		},
	} {
		t.Run(name, func(t *testing.T) {
			var fetcher Fetcher
			need := newNeed(0, 100, test.sources...)
			if test.change != nil {
				test.change(&need)
			}
			require.Equal(t, "the transfers", formatTransfers(fetcher.Update(time.Unix(1, 0), test.priority, need)), test.expected)
			progress := fetcher.GetProgress(test.priority)
			if !strings.Contains(progress.BlockedReason, test.blockedReason) || (progress.BlockedReason == "") != (test.blockedReason == "") || progress.IsStuck != test.isStuck {
				t.Errorf("progress is %+v, expected the reason %q and IsStuck %t", progress, test.blockedReason, test.isStuck)
			}
		})
	}
}

// fixture has one stripe to catch up on, which a local and a remote source have.
type fixture struct {
	Fetcher
	now     time.Time
	need    Need
	current *Transfer
}

// advance runs the periodic updates of duration, and returns the transfers that they start.
func (f *fixture) advance(duration time.Duration) string {
	var started []*Transfer
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(50 * time.Millisecond)
		started = append(started, f.Update(f.now, wire.PriorityCatchUp, f.need)...)
	}
	if len(started) > 0 {
		f.current = started[len(started)-1]
	}
	return formatTransfers(started)
}

func TestNextTransferAfterAnEvent(t *testing.T) {
	for name, test := range map[string]struct {
		event    func(*fixture)
		duration time.Duration
		expected string
	}{
		"one refusal is retried at the same source": {func(f *fixture) { f.HandleEnd(f.now, f.current, errRefused) }, time.Second, "n1:0-10"},
		"a second refusal moves to a farther source": {func(f *fixture) {
			f.HandleEnd(f.now, f.current, errRefused)
			f.advance(time.Second)
			f.HandleEnd(f.now, f.current, errRefused)
		}, time.Second, "n2:0-10"},
		"a broken transfer resumes after its pieces": {func(f *fixture) {
			f.HandlePiece(f.current, &Piece{Range: newRange(0, 4)})
			f.HandleEnd(f.now, f.current, errRefused)
		}, time.Second, "n1:4-10"},
		"an empty answer is a failure": {func(f *fixture) { f.HandleEnd(f.now, f.current, nil) }, time.Second, "n1:0-10"},
		"log that does not fit is fetched again": {func(f *fixture) {
			f.HandlePiece(f.current, &Piece{Range: newRange(0, 10)})
			f.HandleEnd(f.now, f.current, nil)
			f.Take(wire.PriorityCatchUp, 1)
			f.Finish(f.now, wire.PriorityCatchUp, errRefused)
		}, time.Second, "n1:0-10"},
		"a silent source is replaced":        {func(*fixture) {}, 6 * time.Second, "n2:0-10"},
		"a silent source is the last resort": {func(f *fixture) { f.need.Sources = f.need.Sources[:1] }, 6 * time.Second, "n1:0-10"},
		"a removed source is replaced":       {func(f *fixture) { f.need.Sources = f.need.Sources[1:] }, time.Second, "n2:0-10"},
		"a new term starts again":            {func(f *fixture) { f.need.Request.Term++ }, time.Second, "n1:0-10"},
		"a pause of this node is no timeout": {func(f *fixture) { f.now = f.now.Add(time.Minute) }, time.Second, ""},
		"progress defers the timeout": {func(f *fixture) {
			f.advance(4 * time.Second)
			f.current.ReceivedBytes.Add(1)
		}, 4 * time.Second, ""},
		"a frame that is still arriving is no timeout": {func(f *fixture) {
			f.current.CountArrivedBytes.Store(new(func() int64 { return f.now.Unix() }))
		}, time.Minute, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{now: time.Unix(1, 0), need: newNeed(0, 10, newSource(1, distanceLocal, 0, 10), newSource(2, distanceRemote, 0, 10))}
			require.Equal(t, "the first transfer", f.advance(time.Millisecond), "n1:0-10")
			first := f.current
			test.event(f)
			require.Equal(t, "the next transfers", f.advance(test.duration), test.expected)
			require.Equal(t, "whether the first is canceled", isCanceled(first), test.expected != "")
		})
	}
}

func TestPendingBytesOutlastTheTransferOfAPiece(t *testing.T) {
	f := &fixture{now: time.Unix(1, 0), need: newNeed(0, 20, newSource(1, distanceLocal, 0, 20))}
	f.advance(time.Millisecond)
	f.current.ReceivedBytes.Add(7)
	f.HandlePiece(f.current, &Piece{Range: newRange(10, 14)})
	f.advance(time.Millisecond)
	require.Equal(t, "the bytes of a piece and a part of the next", f.GetProgress(wire.PriorityCatchUp).PendingBytes, 7)
	f.HandleEnd(f.now, f.current, errRefused)
	require.Equal(t, "the bytes of the piece", f.GetProgress(wire.PriorityCatchUp).PendingBytes, 4)
}

func TestHistoryKeepsOneTransferBesideAnUrgentNeed(t *testing.T) {
	var fetcher Fetcher
	now, source := time.Unix(1, 0), newSource(1, distanceLocal, 0, 200)
	fetcher.Update(now, wire.PriorityCatchUp, newNeed(100, 200, source))
	require.Equal(t, "the transfers", formatTransfers(fetcher.Update(now, wire.PriorityBackfill, newNeed(0, 100, source))), "n1:90-100")
	fetcher.Update(now, wire.PriorityCatchUp, Need{})
	require.Equal(t, "the transfers", formatTransfers(fetcher.Update(now, wire.PriorityBackfill, newNeed(0, 100, source))), "n1:80-90 n1:70-80 n1:60-70")
}

// selectAnswer returns the units that a source sends for request.
func selectAnswer(units []ids.Range, request *wire.Fetch) []ids.Range {
	return slices.DeleteFunc(slices.Clone(units), func(unit ids.Range) bool {
		if request.Priority == wire.PriorityBackfill {
			return unit.End.Position <= request.From || unit.End.Position > request.To
		}
		return unit.First.Position < request.From || unit.First.Position >= request.To
	})
}

// The units, which are segments or batches, are shorter or longer than a stripe, and sources fail at random.
func TestEveryUnitIsTakenOnceAndInOrder(t *testing.T) {
	for seed := range uint64(300) {
		random, priority := rand.New(rand.NewPCG(seed, 0)), wire.Priority(seed%uint64(wire.PriorityCount))
		var units []ids.Range
		var end ids.Position
		for range 50 {
			units = append(units, newRange(end, end+1+ids.Position(random.IntN(1+random.IntN(120)))))
			end = units[len(units)-1].End.Position
		}
		if priority == wire.PriorityBackfill {
			slices.Reverse(units)
		}
		var fetcher Fetcher
		var running []*Transfer
		var taken []ids.Range
		answers := map[*Transfer][]ids.Range{}
		need := newNeed(0, end, newSource(1, distanceLocal, 0, end), newSource(2, distanceRemote, 0, end))
		for now := time.Unix(1, 0); len(taken) < len(units) && now.Unix() < 600; now = now.Add(10 * time.Millisecond) {
			for _, transfer := range fetcher.Update(now, priority, need) {
				running, answers[transfer] = append(running, transfer), selectAnswer(units, &transfer.Request)
			}
			for _, piece := range fetcher.Take(priority, 3) {
				if taken = append(taken, piece.Range); priority == wire.PriorityBackfill {
					need.Request.To = piece.Range.First.Position
				} else {
					need.Request.From = piece.Range.End.Position
				}
			}
			fetcher.Finish(now, priority, nil)
			if running = slices.DeleteFunc(running, func(transfer *Transfer) bool { return isCanceled(transfer) || transfer.hasEnded }); len(running) == 0 {
				continue
			}
			switch transfer := running[random.IntN(len(running))]; {
			case random.IntN(20) == 0:
				fetcher.HandleEnd(now, transfer, errRefused)
			case len(answers[transfer]) == 0:
				fetcher.HandleEnd(now, transfer, nil)
			default:
				fetcher.HandlePiece(transfer, &Piece{Range: answers[transfer][0]})
				answers[transfer] = answers[transfer][1:]
			}
		}
		if !slices.Equal(taken, units) {
			t.Fatalf("seed %d took %v, expected %v", seed, taken, units)
		}
	}
}
