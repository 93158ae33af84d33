package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// hostHeadStart is how long a host may stay silent before the next one is dialed too.
const hostHeadStart = 25 * time.Millisecond

// connectNoisePattern matches what pgconn repeats for each host, and a refusal of TLS that another attempt follows.
var connectNoisePattern = regexp.MustCompile("failed to connect to `[^`]*`:|.*server refused TLS connection\n|ValidateConnect failed:")

// databaseHost is how to connect to one server.
type databaseHost struct {
	*pgconn.Config
	// dsn is the source of Config, for reading the password file and the TLS files again.
	dsn string
	// input, which parseHosts sets, counts the bytes that the connections have received.
	input *byteCounter
}

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// splitHosts returns a configuration for each host of a DSN, in order. pgconn lists
// a host twice if it may try it with and without TLS.
func splitHosts(config *pgconn.Config) (hosts []*pgconn.Config) {
	config = config.Copy()
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, attempt := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		if index := slices.IndexFunc(hosts, func(host *pgconn.Config) bool { return host.Host == attempt.Host && host.Port == attempt.Port }); index >= 0 {
			hosts[index].Fallbacks = append(hosts[index].Fallbacks, attempt)
			continue
		}
		host := config.Copy()
		host.Host, host.Port, host.TLSConfig, host.Fallbacks = attempt.Host, attempt.Port, attempt.TLSConfig, nil
		hosts = append(hosts, host)
	}
	return hosts
}

// hostErrors holds the reason for which each host of a DSN is unusable, or nil while it may be tried.
type hostErrors []error

func (e hostErrors) Error() string {
	messages := make([]string, len(e))
	for index, err := range e {
		messages[index] = strings.Join(strings.Fields(connectNoisePattern.ReplaceAllString(err.Error(), "")), " ")
	}
	return strings.Join(messages, "; ")
}

func (e hostErrors) setRejection(index int, host databaseHost, err error) {
	e[index] = fmt.Errorf("%s: %w", formatHost(host), err)
}

// listRefusingHosts returns the hosts that may be running as a primary, and refuse the login or lack the WAL that continues the log.
// It returns those that are shutting down separately.
func (e hostErrors) listRefusingHosts(hosts []databaseHost) (refusing, stopping []string) {
	for index, err := range e {
		_, isAnswer := errors.AsType[*pgconn.PgError](err)
		if isAnswer && !hasSQLState(err, classShutdown) && !errors.Is(err, errStandbyServer) || errors.Is(err, errUnproven) {
			refusing = append(refusing, identifyHost(hosts[index]))
		} else if isShuttingDown(err) {
			stopping = append(stopping, identifyHost(hosts[index]))
		}
	}
	return refusing, stopping
}

// isShuttingDown errs toward true for a translated message, since a server that is starting has the same SQLSTATE.
func isShuttingDown(err error) bool {
	answer, _ := errors.AsType[*pgconn.PgError](err)
	return hasSQLState(err, stateCannotConnectNow) && answer.Detail == "" && !strings.Contains(answer.Message, "is starting up") && !strings.Contains(answer.Message, "is in recovery mode")
}

// listCheckedHosts returns the hosts that accepted the login, and are standbys or may not continue the log.
func (e hostErrors) listCheckedHosts(hosts []databaseHost) (checked []string) {
	for index, err := range e {
		if errors.Is(err, errStandbyServer) || isServerRefused(err) && !errors.Is(err, errUnchecked) {
			checked = append(checked, identifyHost(hosts[index]))
		}
	}
	return checked
}

func isServerRefused(err error) bool {
	return errors.Is(err, errFenced) || errors.Is(err, ErrMismatch) || errors.Is(err, errNotFencedIn)
}

// identifyHost is formatHost, with this machine's name if the address means another server on each machine.
func identifyHost(host databaseHost) string {
	if host.Host != "localhost" && !strings.HasPrefix(host.Host, "/") && !net.ParseIP(host.Host).IsLoopback() {
		return formatHost(host)
	}
	machine, _ := os.Hostname() // It cannot fail on Linux.
	return formatHost(host) + " on " + machine
}

func formatHost(host databaseHost) string {
	return net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port)))
}

// connectFirstHost dials the hosts that have no failure yet, and returns the first connection,
// with its host's index. It adds the failures of the others, and returns nil if all failed.
// A host that is lost sends no reset, so waiting for it would delay the next by connect_timeout.
func connectFirstHost(ctx context.Context, hosts []databaseHost, failures hostErrors) (*pgconn.PgConn, int) {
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
				conn, err := pgconn.ConnectConfig(ctx, hosts[index].Config)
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
