//go:build !linux

package client

import (
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
)

// readerGroup gives each connection a goroutine; see readers_linux.go.
type readerGroup struct{ busyPolls bool }

func (*readerGroup) add(conn *transport.Conn, handleClosed func(), read func() (isOpen bool)) (start func()) {
	return func() {
		read()
		conn.Close()
		handleClosed()
	}
}

func (*readerGroup) expectBurst(time.Duration) {}
