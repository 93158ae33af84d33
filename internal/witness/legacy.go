package witness

import (
	"encoding/json"
	"errors"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Up to version 5 of the file, one record held the cluster and its only log. Each such record is split into two with
// its epoch, in a snapshot as in an entry. So all witnesses arrive at the same cluster epoch, wherever their snapshots are.

// storedCommand is the command of any version.
type storedCommand struct {
	command
	Transition *struct {
		transition
		View *topology.View `json:"configuration"`
	} `json:"transition"`
	Saved *savedOffset `json:"saved"`
}

func (s *storedCommand) migrate() command {
	migrated := s.command
	if legacy := s.Transition; legacy != nil {
		migrated.Batch = &batch{Transitions: []transition{legacy.transition}}
		if legacy.View != nil {
			migrated.Batch.Cluster, migrated.Batch.Transitions[0].Configuration = &legacy.View.Cluster, &legacy.View.Configuration
		}
	}
	if s.Saved != nil {
		migrated.SavedOffsets = []savedOffset{*s.Saved}
	}
	return migrated
}

// decodeLegacyRecords sets Cluster and Logs from a snapshot without them.
func (s *state) decodeLegacyRecords(data []byte) error {
	var legacy struct {
		logState
		View *topology.View `json:"configuration"`
	}
	if err := json.Unmarshal(data, &legacy); err != nil {
		return err
	}
	if legacy.View == nil {
		return errors.New("it has no configuration")
	}
	legacy.Configuration = &legacy.View.Configuration
	s.Cluster, s.Logs = &legacy.View.Cluster, map[ids.LogID]*logState{ids.DefaultLog: &legacy.logState}
	return nil
}
