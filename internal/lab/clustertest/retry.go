package clustertest

import (
	"fmt"
	"strings"
)

// MustRunWhenReachable is MustRun for a change, and repeats it while it is refused because a status request timed out.
func (c *Cluster) MustRunWhenReachable(arguments ...string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		result := c.Run("", arguments...)
		if result.Status == 3 && strings.Contains(result.Stderr, "no reply within") {
			return fmt.Errorf("epochlog %q: %v", arguments, result)
		} else if result.Status != 0 {
			c.t.Fatalf("epochlog %q: %v", arguments, result)
		}
		return nil
	})
}
