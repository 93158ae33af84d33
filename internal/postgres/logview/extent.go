package logview

import (
	"context"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// FindEndBefore returns the end of the WAL in the records before offset, which follows FirstOffset.
func (a *View) FindEndBefore(ctx context.Context, offset client.Offset) (walformat.Position, error) {
	if offset >= a.EndOffset {
		return a.Last.GetEnd(), nil
	}
	last, err := a.readChunk(ctx, offset-1)
	return last.GetEnd(), err
}
