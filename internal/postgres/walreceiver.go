package postgres

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
)

var parentPattern = regexp.MustCompile(`(?m)^PPid:\s+(\d+)$`)

// restartWALReceiver ends the walreceiver of the standby that conn is a replication connection to,
// which PostgreSQL takes as a lost connection. It does nothing unless that server runs on this
// host, and this process may signal it.
//
// A standby runs restore_command only while it has no walreceiver. One whose primary is silent
// stays for wal_receiver_timeout, and the next has no timeout at all while it connects. No SQL
// function can end it, and changing primary_conninfo would need a superuser.
func restartWALReceiver(conn *pgconn.PgConn) {
	backendID, title := findLocalBackend(conn)
	postmasterID := findParent(backendID)
	if backendID == "" || postmasterID == "" {
		return
	}
	// Each title starts with "postgres: " and the cluster_name.
	prefix, _, _ := strings.Cut(title, " walsender ")
	entries, _ := os.ReadDir("/proc") // Without them, nothing is signaled.
	for _, entry := range entries {
		if processID, err := strconv.Atoi(entry.Name()); err == nil && strings.HasPrefix(readProcessFile(entry.Name(), "cmdline"), prefix+" walreceiver") &&
			findParent(entry.Name()) == postmasterID {
			_ = syscall.Kill(processID, syscall.SIGTERM) // If it fails, the fence waits for the walreceiver's own end.
		}
	}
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
