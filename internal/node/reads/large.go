package reads

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/node/buffers"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// streamLargeBatch sends the batch of batchBytes that was too long for the last read. It
// goes from the log to the connection in pieces, and so needs no budget. Only a native
// reader can take that, because it verifies the batch itself.
func (r *readStream) streamLargeBatch(ctx context.Context, batchBytes int) error {
	piece := buffers.Get(sendPieceBytes)
	defer buffers.Put(piece)
	if err := r.sink.Send(r.message.AppendPrefix((*piece)[:0], batchBytes)); err != nil {
		return err
	}
	batch := r.cursor.TakeLargeBatch()
	for sentBytes := 0; sentBytes < batchBytes; sentBytes += len(*piece) {
		*piece = (*piece)[:min(sendPieceBytes, batchBytes-sentBytes)]
		err := r.accessLog(ctx, batch.IsCached(), len(*piece), func(*readview.View) error { return batch.ReadPiece(*piece) })
		if err == nil {
			err = r.sink.Send(*piece)
		}
		if err != nil {
			// The cause is not wrapped, or a *wire.Error would pass for a refusal.
			return fmt.Errorf("%w: %s", wire.ErrIncompleteMessage, err.Error())
		}
		r.service.metrics.Bytes.Add(float64(len(*piece)))
	}
	return nil
}
