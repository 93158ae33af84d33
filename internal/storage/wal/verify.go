package wal

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// VerifyRange reads the batches of [from, to) from the device, bypassing every cache. It records
// the first damage, and returns ErrDamaged for it. throttle may be nil.
func (l *Log) VerifyRange(from, to ids.Position, throttle Throttle) error {
	limit := readLimit{maxBytes: digestReadBytes, maxBatchBytes: record.MaxBatchBytes, isPaced: true, throttle: throttle}
	var buffer []byte
	for position := from; position < to; position += ids.Position(len(buffer)) {
		err := l.retryIfStale(func(view *snapshot) (err error) {
			if view = view.selectPosition(position); position >= view.Stored.Position {
				return fmt.Errorf("%w: position %d is not before the stored end %d", ErrOutOfRange, position, view.Stored.Position)
			}
			buffer, err = l.readBatches(view, buffer[:0], Range{position, to}, limit, view.Stored.Position)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
