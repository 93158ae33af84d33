package e2e

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestSwitchoverAcceptsADistantNode(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("", "dev up --detach --topology small --history-bytes 16MiB")
	s.run("", "dev link main east --rtt 350ms")
	s.run("", "switchover --to east-1 --yes")
	// One status has 500 ms for its confirmation, of which the link takes 350 ms.
	s.awaitStatus("east-1 accepts writes", func(status admin.Status) bool { return status.Writable && status.Primary == "east-1" })
}

func TestStatusNamesASlowPrimary(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("", "dev up --detach --topology small --history-bytes 16MiB")
	s.run("", "dev limit main-1 --flush-delay 100ms")
	s.run("", "bench --duration 3s --rate 100 --size 100")
	for _, expected := range []string{"set by the disk of main-1", "a slow primary is never replaced", "$ epochlog switchover --to main-"} {
		if output := s.run("", "status"); !strings.Contains(output, expected) {
			t.Fatalf("the status lacks %q:\n%s", expected, output)
		}
	}
}
