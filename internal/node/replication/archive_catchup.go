package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// catchUpState is the progress of a standby that appends archived log, until it
// reaches log that the primary can ship.
type catchUpState struct {
	// reader continues the log from end, for link. It belongs to a disk request while isFetching.
	reader     *archive.Reader
	link       *Link
	end        ids.Point
	isFetching bool
	retryAt    time.Time
}

// closeReader leaves a reader that is in use to the completion of its request.
func (n *Node) closeReader(c *catchUpState) {
	if reader := c.reader; reader != nil && !c.isFetching {
		c.reader = nil
		n.startDiskRequest(&DiskRequest{Kind: DiskArchive, complete: func(time.Time, error) {}, run: func(*Disk) error {
			reader.Close()
			return nil
		}})
	}
}

func (f *follower) catchUpFromArchive(now time.Time) {
	node := f.node
	a, handle, end := node.archive, node.getArchive(), node.log.GetState().End
	c, link := &a.catchUp, f.link
	isNeeded := link != nil && handle != nil && node.member.ArchiveHold != nil && end.Position > 0 && end.Position < f.primaryFirst
	if !isNeeded || c.link != link || c.end != end {
		node.closeReader(c)
	}
	if !isNeeded || c.isFetching || now.Before(c.retryAt) || node.getUnflushedBytes() >= node.creditBytes {
		return
	}
	c.isFetching, c.link, c.end = true, link, end
	reader, log := c.reader, handle.GetLog(ids.DefaultLog, a.terms)
	var batches []byte
	node.startDiskRequest(&DiskRequest{
		Kind: DiskArchive,
		run: func(disk *Disk) (err error) {
			if reader == nil {
				if reader, err = log.NewReaderAt(disk.Archive.Lifetime, end, disk.Archive.Budget); err != nil {
					return err
				}
			}
			if batches, err = readBatchesFrom(reader, end); err != nil || disk.Archive.IsSynchronous {
				batches = slices.Clone(batches)
				reader.Close()
				reader = nil
			}
			return err
		},
		complete: func(now time.Time, err error) {
			if c.isFetching, c.reader = false, reader; a != node.archive || node.member == nil {
				node.closeReader(c)
				return
			}
			if err == nil && f.link == link && node.log.GetState().End == end {
				err = f.appendArchived(batches)
			}
			if a.report.Read = describeArchiveFailure(err); err != nil {
				node.logger.Warn("cannot catch up from the archive", "offset", end.Offset, "error", err)
				c.retryAt = now.Add(archiveRetryDelay)
				node.closeReader(c)
			}
			f.catchUpFromArchive(now)
		},
	})
}

// readBatchesFrom returns the reader's next batches that start at start or later.
func readBatchesFrom(reader *archive.Reader, start ids.Point) ([]byte, error) {
	for {
		batches, err := reader.Next()
		if err != nil {
			return nil, err
		}
		skippedBytes := 0
		for batch := range record.CheckedBatches(batches) {
			if batch.Start.Position >= start.Position {
				return batches[skippedBytes:], nil
			}
			skippedBytes += batch.Length
		}
	}
}

// appendArchived relies on the log's check that the batches continue its checksum chain.
func (f *follower) appendArchived(batches []byte) error {
	node := f.node
	if err := node.log.Append(batches); err != nil {
		return errors.Join(archive.ErrDamaged, err)
	}
	end := node.log.GetState().End
	node.archive.catchUp.end = end
	node.raiseSaved(end)
	node.requestFlush()
	f.acknowledge()
	return nil
}
