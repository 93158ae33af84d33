package httpapi

import (
	"net/http"
	"time"
)

// A transfer holds memory from a shared budget, so it has one deadline as a
// whole. A deadline that every byte renewed would let a slow client keep that
// memory for hours.
const (
	baseTransferTimeout       = 10 * time.Second
	minTransferBytesPerSecond = 1 << 20
)

func computeDeadline(byteCount int64) time.Time {
	return time.Now().Add(baseTransferTimeout + time.Duration(byteCount)*time.Second/minTransferBytesPerSecond)
}

// Setting a deadline fails only on a closed connection, which the next read or
// write reports.

func setReadDeadline(writer http.ResponseWriter, byteCount int64) {
	_ = http.NewResponseController(writer).SetReadDeadline(computeDeadline(byteCount))
}

func setWriteDeadline(writer http.ResponseWriter, byteCount int64) {
	_ = http.NewResponseController(writer).SetWriteDeadline(computeDeadline(byteCount))
}
