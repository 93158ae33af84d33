package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/epochlog/epochlog/client"
)

// mutation is one record of the write-ahead log. A nil Value deletes the key.
type mutation struct {
	Version int     `json:"version"`
	Key     string  `json:"key"`
	Value   *string `json:"value"`
	// IsSnapshot deletes every key. The rest of its atomic append sets those that exist.
	IsSnapshot bool `json:"snapshot,omitempty"`
}

const mutationVersion = 1

var errNotWriter = errors.New("the store is not the writer; call TakeOver")

// Store is a key-value store whose only durable state is the log. Any number of stores may read one log,
// and the one that has last called TakeOver may write. Each is for one goroutine.
type Store struct {
	client *client.Client
	// writer has the token of the last TakeOver. It is nil before that, and after a failed write.
	writer *client.Client
	// values is nil until the replay has met the start of the log or a snapshot.
	values map[string]string
	// cursor is the last record that values reflects. If a failover with data loss removes
	// it, a replay fails with client.ErrDiverged instead of mixing two histories.
	cursor client.Cursor
}

// NewStore returns a Store that replays the log on first use. Closing logClient releases it.
func NewStore(logClient *client.Client) *Store { return &Store{client: logClient} }

// Get returns a key's value, or nil. It sees every update that has returned.
func (s *Store) Get(ctx context.Context, key string) (*string, error) {
	if err := s.replay(ctx); err != nil {
		return nil, err
	}
	return s.findValue(key), nil
}

// TakeOver makes this store the only writer. The fence also settles every write whose outcome was unknown.
func (s *Store) TakeOver(ctx context.Context) error {
	s.stopWriting()
	// This replay keeps the fence off another application's log, and shortens the time without a writer.
	if err := s.replay(ctx); err != nil {
		return err
	}
	token, _, err := s.client.FenceWriters(ctx)
	if err == nil {
		err = s.replay(ctx) // It ends at the fence's cursor, unless another store has taken over since.
	}
	if err == nil {
		s.writer = s.client.WithWriterToken(token)
	}
	return err
}

// Update replaces a key's value, where nil stands for none. Its error matches client.ErrWriterFenced if another store has
// taken over, and client.ErrUnknown if the update may have happened. After either, the store needs another TakeOver.
func (s *Store) Update(ctx context.Context, key string, compute func(current *string) (*string, error)) error {
	if s.writer == nil {
		return errNotWriter
	}
	value, err := compute(s.findValue(key)) // No replay is needed: if another store has written, the append fails.
	if err != nil {
		return err
	}
	if !utf8.ValidString(key) || value != nil && !utf8.ValidString(*value) { // JSON would replace the invalid bytes.
		return fmt.Errorf("key %q or its value is not valid UTF-8", key)
	}
	return s.write(ctx, []mutation{{Key: key, Value: value}})
}

// Compact appends a snapshot, and trims the log before it. The snapshot is one atomic append, and so limited to 33 MiB.
func (s *Store) Compact(ctx context.Context) error {
	if s.writer == nil {
		return errNotWriter
	}
	snapshot := []mutation{{IsSnapshot: true}}
	for key, value := range s.values {
		snapshot = append(snapshot, mutation{Key: key, Value: &value})
	}
	if err := s.write(ctx, snapshot); err != nil {
		return err
	}
	return s.writer.Trim(ctx, s.cursor.Offset+1-client.Offset(len(snapshot)))
}

// write stores changes atomically, and then applies them.
func (s *Store) write(ctx context.Context, changes []mutation) (err error) {
	records := make([][]byte, len(changes))
	for index, change := range changes {
		change.Version = mutationVersion
		if records[index], err = json.Marshal(change); err != nil {
			return err
		}
	}
	last, err := s.writer.AppendWithCursor(ctx, records...)
	if err != nil {
		s.stopWriting()
		return err
	}
	s.apply(changes, last)
	return nil
}

func (s *Store) stopWriting() {
	if s.writer != nil {
		s.writer.Close()
		s.writer = nil
	}
}

func (s *Store) findValue(key string) *string {
	if value, isFound := s.values[key]; isFound {
		return &value
	}
	return nil
}

// apply takes whole appends, of which last is the last record.
func (s *Store) apply(changes []mutation, last client.Cursor) {
	for _, change := range changes {
		switch {
		case change.IsSnapshot:
			s.values = map[string]string{}
		case s.values == nil: // A later snapshot has this change.
		case change.Value == nil:
			delete(s.values, change.Key)
		default:
			s.values[change.Key] = *change.Value
		}
	}
	s.cursor = last
}

// replay applies the records that were saved since the last replay. If those are trimmed, it starts again from the snapshot.
func (s *Store) replay(ctx context.Context) error {
	err := s.readLog(ctx)
	for errors.Is(err, client.ErrReleased) && ctx.Err() == nil {
		s.values, s.cursor = nil, client.Cursor{}
		err = s.readLog(ctx)
	}
	if err == nil && s.values == nil {
		return errors.New("the log has lost its start, and has no snapshot; it needs the policy history_until_trim")
	}
	return err
}

func (s *Store) readLog(ctx context.Context) error {
	reader := s.client.NewReader(client.ReadOptions{After: s.cursor})
	defer reader.Close()
	for pending := []mutation(nil); ; {
		record, err := reader.Next(ctx)
		isEnd := errors.Is(err, io.EOF)
		if s.cursor == (client.Cursor{}) && (isEnd && reader.GetSavedOffset() == 0 || err == nil && record.Offset == 0) {
			s.values = map[string]string{}
		}
		if isEnd {
			return nil
		} else if err != nil {
			return err
		}
		var change mutation
		if err := json.Unmarshal(record.Data, &change); err != nil || change.Version != mutationVersion {
			return fmt.Errorf("the record at offset %d is not a mutation of version %d", record.Offset, mutationVersion)
		}
		// A read may fail inside a snapshot, and half of one must not be applied.
		if pending = append(pending, change); !record.IsContinued {
			s.apply(pending, record.GetCursor())
			pending = pending[:0]
		}
	}
}
