package client

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type readOutcome struct {
	records []string
	err     error
}

func startRead(t *testing.T, c *Client, options ReadOptions) <-chan readOutcome {
	done := make(chan readOutcome, 1)
	go func() {
		reader := c.NewReader(options)
		defer reader.Close()
		var records []string
		for {
			record, err := reader.Next(t.Context())
			if err != nil {
				done <- readOutcome{records: records, err: err}
				return
			}
			records = append(records, string(record.Data))
		}
	}()
	return done
}

func TestReaderContinuesOnAnotherNode(t *testing.T) {
	damaged := newReadData(2, 2, "x")
	damaged.Batches[len(damaged.Batches)-1] ^= 1
	short := newReadData(2, 2, "x")
	short.To++
	for name, fail := range map[string]func(fakeRead){
		"closed connection": func(read fakeRead) { read.conn.Close() },
		"silence":           func(fakeRead) {},
		"wrong checksum":    func(read fakeRead) { read.send(damaged) },
		"gap":               func(read fakeRead) { read.send(newReadData(3, 3, "x")) },
		"repeat":            func(read fakeRead) { read.send(newReadData(1, 1, "x")) },
		"missing record":    func(read fakeRead) { read.send(short) },
		"early end":         func(read fakeRead) { read.send(wire.Signal(wire.TypeReadEnd)) },
		"damage":            func(read fakeRead) { read.send(wire.NewError(wire.CodeDamaged, "damaged")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			done := startRead(t, f.newClient(), ReadOptions{Follow: true, Count: 4})
			first := receive(t, f.nodes[0].reads)
			first.send(&wire.ReadData{}, newReadData(0, 0, "a", "b"))
			fail(first)

			second := receive(t, f.nodes[1].reads)
			if *second.From != 2 || second.PreviousTerm != 1 {
				t.Fatalf("the read resumes at offset %d after term %d, expected 2 and 1", *second.From, second.PreviousTerm)
			}
			second.send(&wire.ReadData{From: 2, To: 2}, newReadData(1, 2, "b", "c", "d", "e"))
			if actual := receive(t, done); !errors.Is(actual.err, io.EOF) || !slices.Equal(actual.records, []string{"a", "b", "c", "d"}) {
				t.Fatalf("records are %q with error %v, expected a to d", actual.records, actual.err)
			}
		})
	}
}

func TestReaderReportsAReleasedRangeAfterAskingEveryNode(t *testing.T) {
	f := newFakeCluster(t)
	done := startRead(t, f.newClient(), ReadOptions{Follow: true, From: new(Offset(0))})
	for _, node := range f.nodes {
		receive(t, node.reads).send(wire.NewError(wire.CodeReleased, "released"))
	}
	expectError(t, receive(t, done).err, ErrReleased)
}

func TestReaderStopsAtDivergence(t *testing.T) {
	f := newFakeCluster(t)
	done := startRead(t, f.newClient(), ReadOptions{Follow: true})
	receive(t, f.nodes[0].reads).send(&wire.ReadData{}, wire.NewError(wire.CodeDiverged, "diverged"))
	expectError(t, receive(t, done).err, ErrDiverged)
}

func TestNextReadReusesOnlyAConnectionWhoseStreamEnded(t *testing.T) {
	f := newFakeCluster(t)
	c := f.newClient()
	read := func(expected string, trailer wire.Message) fakeRead {
		done := startRead(t, c, ReadOptions{Follow: true, Count: 1})
		request := receive(t, f.nodes[0].reads)
		request.send(&wire.ReadData{}, newReadData(0, 0, expected), trailer)
		if actual := receive(t, done); !slices.Equal(actual.records, []string{expected}) {
			t.Fatalf("records are %q with error %v, expected %q", actual.records, actual.err, expected)
		}
		return request
	}
	end := wire.Signal(wire.TypeReadEnd)
	first, second, third := read("a", end), read("b", newReadData(0, 0, "stale")), read("c", end)
	if first.conn != second.conn || second.conn == third.conn {
		t.Fatal("expected the second read to reuse the connection, and the third not to")
	}
}
