package portset

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestReservedPortRefusesConnectionsAndAcceptsItsServer(t *testing.T) {
	owner, other := New(), New()
	defer owner.ReleaseAll()
	defer other.ReleaseAll()
	other.nextIndex = owner.nextIndex
	address, err := owner.ReserveFree()
	if err != nil {
		t.Fatal(err)
	}
	if taken, err := other.ReserveFree(); err != nil || taken == address {
		t.Fatalf("another set reserved %s with error %v, expected a port other than %s", taken, err, address)
	}
	for range 2 {
		if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("the dial error is %v, expected ECONNREFUSED", err)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		if err := other.ReserveAgain(address); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("reserving a port with a listener gave %v, expected EADDRINUSE", err)
		}
		listener.Close()
	}
}
