package postgres

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var parentPattern = regexp.MustCompile(`(?m)^PPid:\s+(\d+)$`)

// walReceiverWatchdog decides when to end a standby's walreceiver, which PostgreSQL takes as a lost connection.
//
// A standby runs restore_command only while it has no walreceiver. One whose primary is silent
// stays for wal_receiver_timeout, and the next has no timeout at all while it connects. No SQL
// function can end it, and changing primary_conninfo would need a superuser.
type walReceiverWatchdog struct {
	replayedLSN LSN
	title       string
	progressAt  time.Time
	timeout     time.Duration
}

func newWALReceiverWatchdog(now time.Time) *walReceiverWatchdog {
	return &walReceiverWatchdog{progressAt: now, timeout: replayStallTimeout}
}

// isStalled takes the walreceiver's process title, which is empty if there is none. Only that
// title shows its progress through WAL that the standby has received before.
func (w *walReceiverWatchdog) isStalled(now time.Time, replayedLSN LSN, title string) bool {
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
	backendID, backendTitle := findLocalBackend(conn)
	postmasterID := findParent(backendID)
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
		if title := readProcessFile(entry.Name(), "cmdline"); strings.HasPrefix(title, prefix+" walreceiver") && findParent(entry.Name()) == postmasterID {
			return processID, title
		}
	}
	return 0, ""
}

// findLocalBackend returns the process ID and title of conn's walsender, or empty strings if it runs elsewhere.
func findLocalBackend(conn *pgconn.PgConn) (processID, title string) {
	processID, peer := strconv.Itoa(int(conn.PID())), "[local]"
	if address, isTCP := conn.Conn().LocalAddr().(*net.TCPAddr); isTCP {
		peer = fmt.Sprintf("(%d)", address.Port)
	}
	// The title proves that the process ID belongs to this host and this PID namespace.
	if title = readProcessFile(processID, "cmdline"); !strings.Contains(title, " walsender ") || !strings.Contains(title, peer) {
		return "", ""
	}
	return processID, title
}

// findParent returns "" for a process that does not exist.
func findParent(processID string) string {
	if match := parentPattern.FindStringSubmatch(readProcessFile(processID, "status")); match != nil {
		return match[1]
	}
	return ""
}

// readProcessFile returns "" for a process that does not exist.
func readProcessFile(processID, name string) string {
	content, _ := os.ReadFile("/proc/" + processID + "/" + name)
	return string(content)
}
