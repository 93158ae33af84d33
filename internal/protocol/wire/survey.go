package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The bounds on SurveyPage.Entries, without and with records.
const (
	MaxSurveyEntries = 256
	MaxSurveyRecords = 24
)

// Survey asks a host what it knows of each log whose ID is From or higher. The witnesses' leader sends it when their disks
// may have lost epochs. It names no log, since a lost epoch may have created one, or moved one to any node.
type Survey struct {
	Nonce           Nonce     `json:"nonce"`
	From            ids.LogID `json:"from,omitempty"`
	IncludesRecords bool      `json:"includes_records,omitempty"`
}

// SurveyPage answers a Survey, and repeats its fields. Unlike other messages it is complete:
// the host knows nothing of a log from From to Next that Entries lacks.
type SurveyPage struct {
	Survey
	// Next is the From of the next page, or 0 on the last.
	Next    ids.LogID     `json:"next,omitempty"`
	Disk    ids.DiskID    `json:"disk,omitempty"`
	Entries []SurveyEntry `json:"entries,omitempty"`
}

// SurveyEntry is the newest epoch that a host knows of one log.
type SurveyEntry struct {
	Log        ids.LogID `json:"log,omitempty"`
	Name       string    `json:"name,omitempty"`
	Epoch      ids.Epoch `json:"epoch"`
	ForcedTerm ids.Term  `json:"forced_term,omitempty"`
	IsAdoption bool      `json:"is_adoption,omitempty"`
	// CreatedAt is that of the record.
	CreatedAt time.Time `json:"created_at,omitzero"`
	// IsRemoved is true if Epoch is that of a Removal for which the host deleted its replica. IsDeleted is that field of it.
	IsRemoved bool `json:"removed,omitempty"`
	IsDeleted bool `json:"deleted,omitempty"`
	// Record is nil if IsRemoved is true or Survey.IncludesRecords is false.
	Record *topology.Configuration `json:"record,omitempty"`
}

// NewSurveyEntry returns the entry of a replica whose newest record is record.
func NewSurveyEntry(record *topology.Configuration) SurveyEntry {
	return SurveyEntry{
		Log: record.Log, Name: record.Name, Epoch: record.Epoch, ForcedTerm: record.ForcedTerm, IsAdoption: record.IsAdoption, Record: record,
		CreatedAt: record.CreatedAt,
	}
}

// NewPage returns the answer to s. logs is in ascending order, and has every log for which getEntry has an entry.
func (s *Survey) NewPage(disk ids.DiskID, logs []ids.LogID, getEntry func(ids.LogID) SurveyEntry) *SurveyPage {
	page, limit := &SurveyPage{Survey: *s, Disk: disk}, MaxSurveyEntries
	if s.IncludesRecords {
		limit = MaxSurveyRecords
	}
	for _, log := range logs {
		if log < s.From {
			continue
		}
		if len(page.Entries) == limit {
			page.Next = log
			break
		}
		entry := getEntry(log)
		if !s.IncludesRecords {
			entry.Record = nil
		}
		page.Entries = append(page.Entries, entry)
	}
	return page
}
