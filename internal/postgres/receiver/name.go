package receiver

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxNameBytes is PostgreSQL's limit for a slot and an application_name.
const maxNameBytes = 63

// GetDefaultName returns the slot and the application name of a log's receiver. logName may be empty for `default`.
//
// It differs for each log, so the receiver of one log never confirms a COMMIT that is meant for another, nor moves its slot.
// It needs no quotes in synchronous_standby_names.
func GetDefaultName(logName string) string {
	if logName == "" || logName == topology.DefaultLogName {
		return "epochlog"
	}
	name := "epochlog_" + strings.NewReplacer("-", "_", ".", "_").Replace(logName)
	if len(name) <= maxNameBytes && !strings.ContainsAny(logName, "._") {
		return name
	}
	digest := sha256.Sum256([]byte(logName))
	suffix := fmt.Sprintf("_%x", digest[:4])
	return name[:min(len(name), maxNameBytes-len(suffix))] + suffix
}

// CheckName refuses any slot or application name for a named log but its own. With the name of another log, its receiver
// would confirm commits that the other log lacks, also after a fence of that log. `default` may have any, as in earlier releases.
func CheckName(logName, name string) error {
	if expected := GetDefaultName(logName); name != expected && expected != GetDefaultName(topology.DefaultLogName) {
		return fmt.Errorf("the slot or application name is %q, expected %q for log %s, since two logs must never share it; "+
			"run `epochlog postgres attach` or `epochlog postgres receive` without --slot and --application-name", name, expected, logName)
	}
	return nil
}
