package wal

import "github.com/epochlog/epochlog/internal/protocol/ids"

// IsCached reports whether a read at position would now need no disk.
func (l *Log) IsCached(position ids.Position) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return position >= l.cache.start
}
