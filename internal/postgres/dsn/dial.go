package dsn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os/user"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var errWrongPeer = errors.New("the server does not run as the user that requirepeer names")

// isSocket reports whether host is the directory of a Unix socket. "@" starts one in the abstract namespace.
func isSocket(host string) bool { return strings.HasPrefix(host, "/") || strings.HasPrefix(host, "@") }

func (h Host) resolveAddresses(ctx context.Context) ([]string, error) {
	if isSocket(h.address) {
		return []string{h.address}, nil
	}
	return net.DefaultResolver.LookupHost(ctx, h.address)
}

// dial connects to the host's socket, or to one of its TCP addresses.
func (h Host) dial(ctx context.Context, _, tcpAddress string) (net.Conn, error) {
	p, network, address := h.parameters, "tcp", tcpAddress
	dialer := net.Dialer{KeepAlive: -1}
	if isSocket(h.address) {
		network, address = "unix", fmt.Sprintf("%s/.s.PGSQL.%d", h.address, h.portNumber)
	} else if p.getInteger("keepalives") != 0 {
		dialer.KeepAliveConfig = net.KeepAliveConfig{
			Enable: true, Count: p.getInteger("keepalives_count"),
			Idle:     time.Duration(p.getInteger("keepalives_idle")) * time.Second,
			Interval: time.Duration(p.getInteger("keepalives_interval")) * time.Second,
		}
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return controlSocket(socket, func(descriptor int) error {
				return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, p.getInteger("tcp_user_timeout"))
			})
		}
	}
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if local, isLocal := conn.(*net.UnixConn); isLocal && p["requirepeer"] != "" {
		if err := checkPeer(local, p["requirepeer"]); err != nil {
			conn.Close()
			return nil, fmt.Errorf("%w: %w", errWrongPeer, err)
		}
	}
	return conn, nil
}

func checkPeer(conn *net.UnixConn, expectedName string) error {
	socket, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return controlSocket(socket, func(descriptor int) error {
		credentials, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err != nil {
			return err
		}
		account, err := user.LookupId(strconv.FormatUint(uint64(credentials.Uid), 10))
		if err == nil && account.Username != expectedName {
			err = fmt.Errorf("its user is %s", account.Username)
		}
		return err
	})
}

func controlSocket(socket syscall.RawConn, operate func(descriptor int) error) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) { err = operate(int(descriptor)) })
	return cmp.Or(controlErr, err)
}
