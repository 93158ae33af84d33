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
