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
}

const mutationVersion = 1

// Store is a key-value store whose only durable state is the log. Any number of
// stores may share one log; each is for one goroutine.
type Store struct {
	client *client.Client
	values map[string]string
	// cursor is the last record that values reflects. If a failover with data loss removes
	// it, a replay or an append fails with client.ErrDiverged instead of mixing two histories.
	cursor client.Cursor
}

// NewStore returns a Store that replays the log on first use.
func NewStore(logClient *client.Client) *Store {
	return &Store{client: logClient, values: make(map[string]string)}
}

// Get returns a key's value, or nil. It sees every update that has returned.
func (s *Store) Get(ctx context.Context, key string) (*string, error) {
	if err := s.replay(ctx); err != nil {
		return nil, err
	}
	return s.findValue(key), nil
}

// Update atomically replaces a key's value, where nil stands for none. It may
// call compute more than once. If its error matches client.ErrUnknown, the
// update may have happened, and a later Get shows it if so.
func (s *Store) Update(ctx context.Context, key string, compute func(current *string) (*string, error)) error {
	for {
		if err := s.replay(ctx); err != nil {
			return err
		}
		value, err := compute(s.findValue(key))
		if err != nil {
			return err
		}
		if !utf8.ValidString(key) || value != nil && !utf8.ValidString(*value) { // JSON would replace the invalid bytes.
			return fmt.Errorf("key %q or its value is not valid UTF-8", key)
		}
		data, err := json.Marshal(mutation{Version: mutationVersion, Key: key, Value: value})
		if err != nil {
			return err
		}
		// The record is stored only if nothing was written since the replay.
		_, err = s.client.AppendAfter(ctx, s.cursor, data)
		if !errors.Is(err, client.ErrConflict) || !errors.Is(err, client.ErrRefused) {
			return err
		}
	}
}

func (s *Store) findValue(key string) *string {
	if value, isFound := s.values[key]; isFound {
		return &value
	}
	return nil
}

// replay applies the records that were saved since the last replay.
func (s *Store) replay(ctx context.Context) error {
	reader := s.client.NewReader(client.ReadOptions{From: new(client.Offset(0)), After: s.cursor})
	defer reader.Close()
	for {
		record, err := reader.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var change mutation
		if err := json.Unmarshal(record.Data, &change); err != nil || change.Version != mutationVersion {
			return fmt.Errorf("the record at offset %d is not a mutation of version %d", record.Offset, mutationVersion)
		}
		if change.Value == nil {
			delete(s.values, change.Key)
		} else {
			s.values[change.Key] = *change.Value
		}
		s.cursor = record.GetCursor()
	}
}
