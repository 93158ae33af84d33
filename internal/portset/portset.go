// Package portset reserves loopback ports for servers that stop and start again.
package portset

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Ports come from below Linux's ephemeral range, so that no outgoing connection
// takes one while the whole cluster is down.
const (
	firstPort = 10240
	portCount = 32768 - firstPort
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Set reserves ports by binding sockets that never listen. Connections to
// such a port are refused, the kernel gives it to no outgoing connection, and
// another Set skips it. A listener with SO_REUSEADDR, Go's default, can
// still bind it.
type Set struct {
	descriptors []int
	nextIndex   int
}

// New returns an empty Set. It is not safe for concurrent use.
func New() *Set { return &Set{nextIndex: rand.IntN(portCount)} }

// ReserveFree reserves a port that no socket uses, and returns its address.
func (s *Set) ReserveFree() (string, error) {
	for range portCount {
		address := netip.AddrPortFrom(loopback, uint16(firstPort+s.nextIndex))
		s.nextIndex = (s.nextIndex + 1) % portCount
		if err := s.bindSocket(address, false); !errors.Is(err, unix.EADDRINUSE) {
			return address.String(), err
		}
	}
	return "", fmt.Errorf("no free port from %d to %d", firstPort, firstPort+portCount-1)
}

// ReserveAgain reserves a port of an earlier run, whose connections may linger.
func (s *Set) ReserveAgain(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err == nil {
		err = s.bindSocket(parsed, true)
	}
	if err != nil {
		return fmt.Errorf("reserve %s: %w", address, err)
	}
	return nil
}

func (s *Set) bindSocket(address netip.AddrPort, shared bool) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	share := func() error { return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) }
	if shared {
		err = share()
	}
	if err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	}
	if err == nil {
		err = share()
	}
	if err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	s.descriptors = append(s.descriptors, descriptor)
	return nil
}

// ReleaseAll ends every reservation.
func (s *Set) ReleaseAll() {
	for _, descriptor := range s.descriptors {
		_ = unix.Close(descriptor)
	}
	s.descriptors = nil
}
