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
	backendID, peer := strconv.Itoa(int(conn.PID())), "[local]"
	if address, isTCP := conn.Conn().LocalAddr().(*net.TCPAddr); isTCP {
		peer = fmt.Sprintf("(%d)", address.Port)
	}
	// The title proves that the process ID belongs to this host and this PID namespace.
	title, parent := readProcessFile(backendID, "cmdline"), parentPattern.FindStringSubmatch(readProcessFile(backendID, "status"))
	if !strings.Contains(title, " walsender ") || !strings.Contains(title, peer) || parent == nil {
		return
	}
	// Each title starts with "postgres: " and the cluster_name.
	prefix, _, _ := strings.Cut(title, " walsender ")
	entries, _ := os.ReadDir("/proc") // Without them, nothing is signaled.
	for _, entry := range entries {
		if processID, err := strconv.Atoi(entry.Name()); err == nil && strings.HasPrefix(readProcessFile(entry.Name(), "cmdline"), prefix+" walreceiver") &&
			parentPattern.FindString(readProcessFile(entry.Name(), "status")) == parent[0] {
			_ = syscall.Kill(processID, syscall.SIGTERM) // If it fails, the fence waits for the walreceiver's own end.
		}
	}
}

// readProcessFile returns "" for a process that does not exist.
func readProcessFile(processID, name string) string {
	content, _ := os.ReadFile("/proc/" + processID + "/" + name)
	return string(content)
}
