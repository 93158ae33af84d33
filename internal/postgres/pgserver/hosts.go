package pgserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
)

// hostHeadStart is how long a host may stay silent before the next one is dialed too.
const hostHeadStart = 25 * time.Millisecond

// Host is how to connect to one server.
type Host struct {
	dsn.Host
	// Input, which ParseHosts sets, counts the bytes that the connections have received.
	Input *ByteCounter
}

// ByteCounter is an io.Writer that counts its input.
type ByteCounter struct{ atomic.Int64 }

func (c *ByteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// HostErrors holds the reason for which each host of a DSN is unusable, or nil while it may be tried.
type HostErrors []error

func (e HostErrors) Error() string {
	messages := make([]string, len(e))
	for index, err := range e {
		messages[index] = err.Error()
	}
	return strings.Join(messages, "; ")
}

// SetRejection records why the host at index was rejected.
func (e HostErrors) SetRejection(index int, host Host, err error) {
	e[index] = fmt.Errorf("%s: %w", FormatHost(host), err)
}

// IsShuttingDown errs toward true for a translated message, since a server that is starting has the same SQLSTATE.
func IsShuttingDown(err error) bool {
	return HasSQLState(err, StateCannotConnectNow) && !IsRecovering(err)
}

// IsRecovering reports whether err is the answer of a server that is starting or replays WAL. A primary's crash recovery answers
// as a standby does that takes no connections yet, with a detail.
func IsRecovering(err error) bool {
	answer, _ := errors.AsType[*pgconn.PgError](err)
	return HasSQLState(err, StateCannotConnectNow) &&
		(answer.Detail != "" || strings.Contains(answer.Message, "is starting up") || strings.Contains(answer.Message, "is in recovery mode"))
}

// IdentifyHost is FormatHost, with this machine's name if the address means another server on each machine.
func IdentifyHost(host Host) string {
	if !host.IsLocal() {
		return FormatHost(host)
	}
	machine, _ := os.Hostname() // It cannot fail on Linux.
	return FormatHost(host) + " on " + machine
}

// FormatHost returns the address of host, for messages.
func FormatHost(host Host) string {
	return host.String()
}

// ConnectFirstHost dials the hosts that have no failure yet, and returns the first connection,
// with its host's index. It adds the failures of the others, and returns nil if all failed.
// A host that is lost sends no reset, so waiting for it would delay the next by connect_timeout.
func ConnectFirstHost(ctx context.Context, hosts []Host, failures HostErrors) (*pgconn.PgConn, int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		conn  *pgconn.PgConn
		index int
		err   error
	}
	results, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	for nextIndex := 0; slices.Contains(failures, nil); {
		var headStart <-chan time.Time
		if offset := slices.Index(failures[nextIndex:], nil); offset >= 0 {
			index := nextIndex + offset
			nextIndex, headStart = index+1, time.After(hostHeadStart)
			go func() {
				conn, err := hosts[index].ConnectPhysical(ctx)
				select {
				case results <- attempt{conn, index, err}:
				case <-returned:
					if err == nil {
						_ = conn.Close(ctx)
					}
				}
			}()
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.conn, result.index
			}
			failures[result.index] = result.err
		case <-headStart:
		}
	}
	return nil, 0
}

const (
	// receiveBufferBytes takes a walsender's largest message, 128 KiB, in one read.
	receiveBufferBytes = 256 << 10
)

// ParseHosts returns the replication connection of each host of dsns. It reads the service files, so each attempt calls it.
func ParseHosts(dsns []string, applicationName string) (hosts []Host, err error) {
	for _, connectionString := range dsns {
		parsed, err := dsn.ParsePrimaries(connectionString)
		if err != nil {
			return nil, err
		}
		for _, host := range parsed {
			host.ApplicationName, host.WrapDialer = applicationName, wrapDialer
			input := new(ByteCounter)
			host.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
				return pgproto3.NewFrontend(bufio.NewReaderSize(io.TeeReader(reader, input), receiveBufferBytes), writer)
			}
			hosts = append(hosts, Host{host, input})
		}
	}
	return hosts, nil
}

// wrapDialer makes each connection a poller.Conn.
func wrapDialer(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return poller.NewConn(conn)
	}
}
