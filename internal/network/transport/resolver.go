package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// maxNameservers is the number of entries of resolv.conf that resolvers use.
	maxNameservers = 3
	// nextNameserverDelay replaces the 5 s for which the system waits for a silent nameserver,
	// which is longer than the timeouts of links, clients and commands.
	nextNameserverDelay = 100 * time.Millisecond
)

var errNameserverSkipped = errors.New("an earlier lookup waits for this nameserver")

// hostResolver looks names up so that a slow nameserver costs time, but never every dial.
type hostResolver struct {
	// lookUp uses the system's nameservers, from the one with the index firstNameserver on.
	lookUp  func(ctx context.Context, host string, firstNameserver int) ([]string, error)
	lookups singleflight.Group
}

var systemResolver = &hostResolver{lookUp: func(ctx context.Context, host string, firstNameserver int) ([]string, error) {
	if firstNameserver == 0 {
		return net.DefaultResolver.LookupHost(ctx, host)
	}
	return newSkippingResolver(firstNameserver, new(net.Dialer).DialContext).LookupHost(ctx, host)
}}

// lookUpHost returns at least one IP address. The lookup outlives ctx, and a caller that retries
// joins it, so it completes even if it takes longer than each caller waits.
func (r *hostResolver) lookUpHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil
	}
	select {
	case result := <-r.lookups.DoChan(host, func() (any, error) { return r.askNameservers(context.WithoutCancel(ctx), host) }):
		addresses, _ := result.Val.([]string)
		return addresses, result.Err
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no nameserver has answered yet: " + ctx.Err().Error(), Name: host}
	}
}

func (r *hostResolver) askNameservers(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return runHedged(ctx, maxNameservers, nextNameserverDelay, func(ctx context.Context, index int) ([]string, error) {
		addresses, err := r.lookUp(ctx, host, index)
		if index == 0 && err != nil {
			cancel() // It has had an answer, or has tried every nameserver.
		}
		return addresses, err
	}, func([]string) {})
}

// newSkippingResolver returns a resolver that leaves out the first skipCount nameservers.
func newSkippingResolver(skipCount int, dial func(ctx context.Context, network, address string) (net.Conn, error)) *net.Resolver {
	var mutex sync.Mutex
	var skipped []string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		mutex.Lock()
		if len(skipped) < skipCount && !slices.Contains(skipped, address) {
			skipped = append(skipped, address)
		}
		isSkipped := slices.Contains(skipped, address)
		mutex.Unlock()
		if isSkipped {
			return nil, errNameserverSkipped
		}
		return dial(ctx, network, address)
	}}
}
