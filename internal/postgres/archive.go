package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/epochlog/epochlog/client"
)

var (
	errEmptyLog       = errors.New("the log holds no WAL")
	errNoWholeSection = errors.New("the start of even the last WAL segment was released")
)

// Source selects the nodes from which WAL is read.
type Source struct {
	// Node or Site, if set, restricts the nodes.
	Node, Site string
	// AllowStale takes Node's word for where the log ends. Otherwise the primary
	// must confirm the end, so that a lagging standby cannot hide commits.
	AllowStale bool
	// Timeout, if positive, bounds each wait for the cluster.
	Timeout time.Duration
}

// archive is the WAL in the log at one moment.
type archive struct {
	database
	client *client.Client
	source Source
	// first and last are the chunks at firstOffset and endOffset - 1.
	first, last            chunk
	firstOffset, endOffset client.Offset
	// history is that of the last chunk's timeline, from which all earlier
	// timelines in the log descend.
	history history
	probes  *probeCache
}

// openArchive reads both ends of the log. With errEmptyLog, it also returns an
// archive whose endOffset is set, and with errNoWholeSection one that lacks only
// its history.
func openArchive(ctx context.Context, logClient *client.Client, source Source) (*archive, error) {
	a := &archive{client: logClient, source: source, probes: &probeCache{}}
	err := a.findBounds(ctx)
	if err != nil {
		return a, err
	}
	if a.last, err = a.readChunk(ctx, a.endOffset-1); err != nil {
		return nil, err
	}
	if a.database = a.last.database; a.last.sectionOffset < a.firstOffset {
		return a, errNoWholeSection
	}
	var section chunk
	if a.last.Timeline > 1 { // Timeline 1 has no history.
		if section, err = a.readChunk(ctx, a.last.sectionOffset); err != nil {
			return nil, err
		}
	}
	a.history, err = parseHistory(a.last.Timeline, section.data)
	return a, err
}

func (a *archive) findBounds(ctx context.Context) error {
	if !a.source.AllowStale {
		bounds, err := a.getBounds(ctx)
		if err != nil {
			return fmt.Errorf("ask the primary where the log ends: %w", err)
		}
		if a.endOffset = bounds.SavedOffset; bounds.FirstOffset >= bounds.SavedOffset {
			return errEmptyLog
		}
	}
	// The node, not the primary, knows the first offset: it may keep more.
	reader := a.newReader(nil, 1)
	defer reader.Close()
	record, err := reader.Next(ctx)
	if errors.Is(err, io.EOF) {
		return errEmptyLog
	} else if err != nil {
		return err
	}
	if a.source.AllowStale {
		a.endOffset = reader.GetSavedOffset()
	}
	a.firstOffset = record.Offset
	a.first, err = parseChunkCopy(record)
	return err
}

func (a *archive) getBounds(ctx context.Context) (client.Bounds, error) {
	if a.source.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, a.source.Timeout)
		defer cancel()
	}
	return a.client.GetBounds(ctx)
}

func (a *archive) newReader(from *client.Offset, count uint64) *client.Reader {
	options := client.ReadOptions{
		From: from, Count: count, Node: a.source.Node, Site: a.source.Site,
		AllowUnconfirmed: a.source.AllowStale, Timeout: a.source.Timeout,
	}
	if a.endOffset > 0 {
		// The records are known to exist, and following spares confirming that again.
		options.Follow, options.MinOffset = true, new(a.endOffset-1)
	}
	return a.client.NewReader(options)
}

func (a *archive) readChunk(ctx context.Context, offset client.Offset) (chunk, error) {
	reader := a.newReader(&offset, 1)
	defer reader.Close()
	record, err := reader.Next(ctx)
	if err != nil {
		return chunk{}, err
	}
	return parseChunkCopy(record)
}

func parseChunkCopy(record client.Record) (chunk, error) {
	record.Data = bytes.Clone(record.Data)
	return parseChunk(record)
}

// copySpan writes the WAL of part, which lies within one segment, as far as the
// log has it. It returns the LSN that it reached.
func (a *archive) copySpan(ctx context.Context, part span, output io.Writer) (LSN, error) {
	next := Position{Timeline: part.timeline, LSN: part.begin}
	offset, isFound, err := a.findSection(ctx, next)
	if !isFound {
		return next.LSN, err
	}
	// A read that ends by itself wastes no bandwidth, and its connection is reused.
	endOffset, _, err := a.findSection(ctx, Position{Timeline: part.timeline, LSN: part.begin + a.segmentBytes})
	if err != nil {
		return 0, err
	}
	reader := a.newReader(&offset, uint64(endOffset-offset))
	defer reader.Close()
	for next.LSN < part.end {
		record, err := reader.Next(ctx)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, err
		}
		current, err := parseChunk(record)
		switch {
		case err != nil:
			return 0, err
		case current.database != a.database || current.Timeline != part.timeline || current.LSN > next.LSN:
			return 0, fmt.Errorf("%w: the record at offset %d holds WAL at %s, expected %s", ErrMismatch, record.Offset, current.Position, next)
		case current.getEnd().LSN > next.LSN:
			end := min(current.getEnd().LSN, part.end)
			if _, err := output.Write(current.data[next.LSN-current.LSN : end-current.LSN]); err != nil {
				return 0, err
			}
			next.LSN = end
		}
	}
	return next.LSN, nil
}
