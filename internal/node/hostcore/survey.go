package hostcore

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// maxPastRemovals lets a host remember the deletion of every log of a cluster.
const maxPastRemovals = topology.MaxLogCount

// pastRemovals remembers the latest removals for which the host has deleted a replica. Witnesses whose disks were rolled
// back learn of the lost move or deletion from it, and their old record cannot bring the replica back as an empty one.
type pastRemovals struct {
	// ring is the content of the metadata, in which the index of an entry is its Sequence modulo maxPastRemovals.
	ring         []pastRemoval
	byLog        map[ids.LogID]pastRemoval
	nextSequence uint64
}

type pastRemoval struct {
	wire.Removal
	Sequence uint64 `json:"sequence"`
}

func formatRemovalKey(index uint64) string { return fmt.Sprintf("removal-%d", index) }

func loadPastRemovals(metadata *wal.Metadata) (loaded pastRemovals, err error) {
	loaded.byLog = map[ids.LogID]pastRemoval{}
	for index := range uint64(maxPastRemovals) {
		stored := metadata.GetValue(formatRemovalKey(index))
		if stored == nil {
			break
		}
		var entry pastRemoval
		if err := json.Unmarshal(stored, &entry); err != nil {
			return loaded, fmt.Errorf("decode %s in the metadata: %w", formatRemovalKey(index), err)
		}
		loaded.ring, loaded.nextSequence = append(loaded.ring, entry), max(loaded.nextSequence, entry.Sequence+1)
		if entry.Sequence >= loaded.byLog[entry.Log].Sequence {
			loaded.byLog[entry.Log] = entry
		}
	}
	return loaded, nil
}

// add puts what the metadata must store into changes.
func (p *pastRemovals) add(removal wire.Removal, changes wal.MetadataValues) {
	if p.byLog[removal.Log].Removal == removal {
		return
	}
	entry, index := pastRemoval{removal, p.nextSequence}, p.nextSequence%maxPastRemovals
	if index >= uint64(len(p.ring)) {
		p.ring = append(p.ring, entry)
	} else if evicted := p.ring[index]; p.byLog[evicted.Log] == evicted {
		delete(p.byLog, evicted.Log)
	}
	p.ring[index], p.byLog[removal.Log] = entry, entry
	p.nextSequence++
	changes[formatRemovalKey(index)], _ = json.Marshal(entry) // It has only numbers and a boolean.
}

// supersedes reports whether the host has executed a removal that is not older than record.
func (p *pastRemovals) supersedes(record *topology.Configuration) bool {
	return p.byLog[record.Log].Epoch >= record.Epoch
}

// HasDeleted reports whether the host remembers the deletion of log.
func (c *Core) HasDeleted(log ids.LogID) bool { return c.getSurveyEntry(log).IsDeleted }

func (c *Core) answerSurvey(from wire.Endpoint, survey *wire.Survey) {
	logs := slices.AppendSeq(slices.Collect(maps.Keys(c.slots)), maps.Keys(c.pastRemovals.byLog))
	slices.Sort(logs)
	c.send(from, &wire.Control{SurveyPage: survey.NewPage(c.options.Replica.Disk, slices.Compact(logs), c.getSurveyEntry)})
}

// getSurveyEntry returns the later of the log's record and its removal.
func (c *Core) getSurveyEntry(log ids.LogID) wire.SurveyEntry {
	removal := c.pastRemovals.byLog[log].Removal
	var record *topology.Configuration
	if s := c.slots[log]; s != nil {
		if record = s.getRecord(); s.removal != nil {
			removal = s.removal.Removal
		}
	}
	if record != nil && record.Epoch >= removal.Epoch && (record.Epoch > removal.Epoch || !removal.IsDeleted) {
		return wire.NewSurveyEntry(record)
	}
	return wire.SurveyEntry{Log: log, Epoch: removal.Epoch, IsRemoved: removal.Epoch > 0, IsDeleted: removal.IsDeleted}
}
