package pgserver

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

// FindLocalBackend returns the process ID and title of conn's walsender, or empty strings if it runs elsewhere.
func FindLocalBackend(conn *pgconn.PgConn) (processID, title string) {
	processID, peer := strconv.Itoa(int(conn.PID())), "[local]"
	if address, isTCP := conn.Conn().LocalAddr().(*net.TCPAddr); isTCP {
		peer = fmt.Sprintf("(%d)", address.Port)
	}
	// The title proves that the process ID belongs to this host and this PID namespace.
	if title = datadir.ReadProcessFile(processID, "cmdline"); !strings.Contains(title, " walsender ") || !strings.Contains(title, peer) {
		return "", ""
	}
	return processID, title
}
