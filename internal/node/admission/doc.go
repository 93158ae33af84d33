// Package admission decides when a primary sequences an append, so that overload is bounded in time. It does no I/O and reads no clock.
//
//   - A Window bounds the appends that are sequenced and unsaved to what the log saves in a fraction of a second.
//   - The others wait in a Queue, which serves all producers equally, byte by byte. So only heavy ones wait for long.
//   - A Detector says when that waiting has become overload. The primary then refuses what has waited for MaxWait.
//   - A Yield leaves part of the capacity to a change of the members that could otherwise never finish.
//
// Each log has its own. Logs that share a disk or a network all see its delay, and only the heavy ones fill their windows.
// See journal/overload.md.
package admission

import "time"

const (
	// MaxWait is how long an append may wait in the Queue of a log that is overloaded, or above its max_write_rate.
	MaxWait = time.Second
	// SmallAppendBytes is the size up to which an append may pass a limit that larger ones have filled.
	SmallAppendBytes = 16 << 10
)
