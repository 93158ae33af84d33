package operator

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Who has which records is read from the files, by the names that docs/internals/formats.md gives them.

// maxSegmentRecords bounds the records of one segment.
const maxSegmentRecords = segmentBytes/recordBytes + 2*maxAppendRecords

type segmentFile struct {
	path                       string
	position, previousPosition ids.Position
	offset                     int
}

func (c *cluster) listSegmentFiles(name string) (files []segmentFile) {
	paths, err := filepath.Glob(filepath.Join(c.GetDataDirectory(name), "log", "*.v1.log"))
	c.Must(err)
	for _, path := range paths {
		file := segmentFile{path: path}
		_, err := fmt.Sscanf(filepath.Base(path), "%x-%x-%x-", &file.position, &file.offset, &file.previousPosition)
		c.Must(err)
		files = append(files, file)
	}
	return files
}

// readEnd returns the offset after the last whole batch of the file.
func (f segmentFile) readEnd() int {
	content, _ := os.ReadFile(f.path) // It may have been released meanwhile.
	end := ids.Point{Position: f.position, Offset: ids.Offset(f.offset)}
	for batch, err := range record.Batches(content) {
		if err != nil || batch.Start != end {
			break
		}
		end = batch.End()
	}
	return int(end.Offset)
}

// disk is what one member stores. The end of its last segment may be in the doublewrite
// file only, so certain is a lower bound and possible an upper one.
type disk struct{ certain, possible offsetSet }

func (c *cluster) inspectDisk(name string) (d disk, lastSegmentOffset int) {
	files := c.listSegmentFiles(name)
	var ranges []ids.Range
	for index, file := range files {
		if index+1 < len(files) && files[index+1].previousPosition == file.position {
			ranges = append(ranges, newOffsetSet(file.offset, files[index+1].offset)...)
		} else {
			ranges = append(ranges, newOffsetSet(file.offset, file.readEnd())...)
		}
		lastSegmentOffset = file.offset
	}
	if d.certain = ids.NewRangeSet(ranges...); len(files) > 0 {
		d.possible = d.certain.Union(newOffsetSet(lastSegmentOffset, lastSegmentOffset+maxSegmentRecords))
	}
	return d, lastSegmentOffset
}

type archivedObject struct {
	path    string
	offsets offsetSet
}

func (c *cluster) listArchivedObjects() (objects []archivedObject) {
	if c.store == nil {
		return nil
	}
	_ = filepath.WalkDir(c.store.directory, func(path string, _ fs.DirEntry, _ error) error { // An object may expire meanwhile.
		var first, end int
		var position ids.Position
		if _, err := fmt.Sscanf(filepath.Base(path), "%x-%x-%x-", &end, &position, &first); err == nil && filepath.Ext(path) == ".log" {
			objects = append(objects, archivedObject{path, newOffsetSet(first, end)})
		}
		return nil
	})
	return objects
}

// inventory is what the members and the archive store.
type inventory struct {
	disks    map[string]disk
	archived offsetSet
	// finished holds the records before the newest segment.
	finished offsetSet
}

func (c *cluster) takeInventory(members []string) inventory {
	taken := inventory{disks: map[string]disk{}}
	for _, name := range members {
		var lastSegmentOffset int
		taken.disks[name], lastSegmentOffset = c.inspectDisk(name)
		taken.finished = taken.finished.Union(newOffsetSet(0, lastSegmentOffset))
	}
	var ranges []ids.Range
	for _, object := range c.listArchivedObjects() {
		ranges = append(ranges, object.offsets...)
	}
	taken.archived = ids.NewRangeSet(ranges...)
	return taken
}

// listAbsent returns the finished records that neither the archive nor any member but excluded can have.
func (i inventory) listAbsent(excluded ...string) offsetSet {
	absent := i.finished.Subtract(i.archived)
	for name, d := range i.disks {
		if !slices.Contains(excluded, name) {
			absent = absent.Subtract(d.possible)
		}
	}
	return absent
}

// listUnderReplicated returns the records of set that fewer than copyCount members can have.
func (i inventory) listUnderReplicated(set offsetSet, copyCount int) offsetSet {
	atLeast := make([]offsetSet, copyCount+1) // Element n has the records with at least n copies.
	atLeast[0] = set
	for _, d := range i.disks {
		for count := copyCount; count > 0; count-- {
			atLeast[count] = atLeast[count].Union(atLeast[count-1].Intersect(d.possible))
		}
	}
	return set.Subtract(atLeast[copyCount])
}
