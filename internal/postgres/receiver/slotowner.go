package receiver

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

// slotOwner is what the receiver of an empty log has seen of another client of its slot, such as a receiver of another cluster.
// To take the slot once that client's log is fenced would confirm the old primary's commits.
type slotOwner struct {
	// processID is the owner's walsender, and repliedAt the time of its last status update.
	processID, repliedAt string
	// isLive is true once that time has advanced, which it does not for a client that was lost.
	isLive bool
}

// checkSlot fails as for a slot in use, for as long as one exists that has had a live owner.
func (o *slotOwner) checkSlot(ctx context.Context, source *pgserver.Server, slot string) error {
	// The name has only letters, digits and underscores. The check of the settings reports a failure.
	reply, err := source.QueryValue(ctx, `SELECT (SELECT coalesce(r.pid || ' ' || r.reply_time, 'none') FROM pg_catalog.pg_replication_slots s
LEFT JOIN pg_catalog.pg_stat_replication r ON r.pid = s.active_pid WHERE s.slot_name = '`+slot+`')`)
	if processID, repliedAt, hasOwner := strings.Cut(reply, " "); err == nil && reply == "" {
		*o = slotOwner{}
	} else if hasOwner {
		*o = slotOwner{processID, repliedAt, o.isLive || processID == o.processID && repliedAt != o.repliedAt}
	}
	if !o.isLive {
		return nil
	}
	return &pgconn.PgError{Severity: "ERROR", Code: pgserver.StateObjectInUse, Message: fmt.Sprintf(
		"the replication slot %s is active, or was, for a client that is not of this log; "+
			"to replace that client, stop it and drop the slot", slot)}
}
