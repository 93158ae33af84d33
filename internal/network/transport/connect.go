package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"time"

	"golang.org/x/net/proxy"
)

// nextAddressDelay is how long one address of a host is tried alone, as in RFC 8305.
const nextAddressDelay = 250 * time.Millisecond

func (d *Dialer) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if d.Proxy == "" {
		return dialDirect(ctx, address)
	}
	proxyURL, err := url.Parse(d.Proxy)
	if err != nil {
		return nil, err
	}
	forwarder := &proxyForwarder{target: address}
	dialer, err := proxy.FromURL(proxyURL, forwarder)
	if err == nil {
		_, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // How the SOCKS client reports the end of ctx.
		err = cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	if err != nil {
		return nil, fmt.Errorf("dial %s through the proxy %s: %w", address, proxyURL.Host, err)
	}
	return forwarder.connection, nil
}

// proxyForwarder opens the TCP connection for one dial through a proxy. It keeps it, because
// the proxy's client returns a wrapper that hides the socket.
type proxyForwarder struct {
	target     string
	connection net.Conn
}

func (f *proxyForwarder) Dial(network, address string) (net.Conn, error) {
	return f.DialContext(context.Background(), network, address)
}

func (f *proxyForwarder) DialContext(ctx context.Context, _, address string) (_ net.Conn, err error) {
	if f.connection, err = dialDirect(ctx, address); err != nil && address != f.target && ctx.Err() == nil {
		// Not wrapped: the proxy's ECONNREFUSED is no evidence that the target is gone.
		return nil, fmt.Errorf("the proxy is unreachable: %s", err.Error())
	}
	return f.connection, err
}

func dialDirect(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := systemResolver.lookUpHost(ctx, host)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return runHedged(ctx, len(hosts), nextAddressDelay, func(ctx context.Context, index int) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(hosts[index], port))
	}, func(unused net.Conn) { _ = unused.Close() })
}

// runHedged makes up to attemptCount attempts, each delay after the previous one or as soon as
// one fails. It returns the first success and discards later ones. If all fail, it returns the
// error of the first. An attempt must return once its context ends.
func runHedged[T any](ctx context.Context, attemptCount int, delay time.Duration,
	attempt func(ctx context.Context, index int) (T, error), discard func(T),
) (value T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value T
		err   error
		index int
	}
	results, errs, runningCount := make(chan result, attemptCount), make([]error, attemptCount), 0
	defer func() {
		go func() {
			for range runningCount {
				if late := <-results; late.err == nil {
					discard(late.value)
				}
			}
		}()
	}()
	for index := 0; index < attemptCount || runningCount > 0; index++ {
		var next <-chan time.Time
		if index < attemptCount {
			runningCount, next = runningCount+1, time.After(delay)
			go func() {
				value, err := attempt(ctx, index)
				results <- result{value, err, index}
			}()
		}
		select {
		case finished := <-results:
			if runningCount--; finished.err == nil {
				return finished.value, nil
			}
			errs[finished.index] = finished.err
		case <-next:
		}
	}
	return value, errs[0]
}
