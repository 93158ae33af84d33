package config

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
)

// Listen binds ListenAddress.
func (p *Process) Listen(ctx context.Context) (net.Listener, error) {
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", p.ListenAddress)
	if err != nil {
		return nil, err
	}
	if err := p.checkBoundIP(socket.Addr().(*net.TCPAddr).IP); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// checkBoundIP catches the line with which distributions map a host's own name to loopback in /etc/hosts.
func (p *Process) checkBoundIP(bound net.IP) error {
	host, port, _ := net.SplitHostPort(p.ListenAddress) // It has been bound.
	isLocalName := net.ParseIP(host) != nil || strings.Contains(strings.ToLower(host), "localhost")
	if !bound.IsLoopback() || isLocalName || p.ListenAddress != p.Address {
		return nil
	}
	return fmt.Errorf(`address %s resolves to %s on this host, which no other host can reach; correct /etc/hosts, or set listen_address = ":%s"`, p.Address, bound, port)
}
