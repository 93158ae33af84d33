package fence

import (
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// walReceiverWatchdog decides when to end a standby's walreceiver, which PostgreSQL takes as a lost connection.
//
// A standby runs restore_command only while it has no walreceiver. One whose primary is silent
// stays for wal_receiver_timeout, and the next has no timeout at all while it connects. No SQL
// function can end it, and changing primary_conninfo would need a superuser.
type walReceiverWatchdog struct {
	replayedLSN walformat.LSN
	title       string
	progressAt  time.Time
	timeout     time.Duration
}

func newWALReceiverWatchdog(now time.Time) *walReceiverWatchdog {
	return &walReceiverWatchdog{progressAt: now, timeout: replayStallTimeout}
}

// isStalled takes the walreceiver's process title, which is empty if there is none. Only that
// title shows its progress through WAL that the standby has received before.
func (w *walReceiverWatchdog) isStalled(now time.Time, replayedLSN walformat.LSN, title string) bool {
	switch {
	case replayedLSN != w.replayedLSN:
		w.replayedLSN, w.title, w.progressAt, w.timeout = replayedLSN, title, now, replayStallTimeout
	case title != w.title || title == "":
		w.title, w.progressAt = title, now
	case now.Sub(w.progressAt) >= w.timeout:
		w.progressAt, w.timeout = now, 2*w.timeout
		return true
	}
	return false
}

// findWALReceiver returns the walreceiver of the standby that conn is a replication connection to.
// The title is empty if there is none, or that server runs on another host.
func findWALReceiver(conn *pgconn.PgConn) (processID int, title string) {
	backendID, backendTitle := pgserver.FindLocalBackend(conn)
	postmasterID := datadir.FindParent(backendID)
	if backendID == "" || postmasterID == "" {
		return 0, ""
	}
	// Each title starts with "postgres: " and the cluster_name.
	prefix, _, _ := strings.Cut(backendTitle, " walsender ")
	entries, _ := os.ReadDir("/proc") // Without them, nothing is signaled.
	for _, entry := range entries {
		processID, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		if title := datadir.ReadProcessFile(entry.Name(), "cmdline"); strings.HasPrefix(title, prefix+" walreceiver") && datadir.FindParent(entry.Name()) == postmasterID {
			return processID, title
		}
	}
	return 0, ""
}
