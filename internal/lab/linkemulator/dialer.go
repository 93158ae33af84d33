package linkemulator

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/net/proxy"
)

// proxyScheme is a proxy protocol of its own, since SOCKS cannot tell a client to dial directly.
const proxyScheme = "linkemulator"

func init() { //nolint:gochecknoinits // Schemes are registered like database drivers, before the first dial.
	proxy.RegisterDialerType(proxyScheme, func(proxyURL *url.URL, forward proxy.Dialer) (proxy.Dialer, error) {
		return &emulatorDialer{address: proxyURL.Host, forward: forward.(proxy.ContextDialer)}, nil
	})
}

// FormatProxyURL returns the proxy setting of a process whose port on the emulator is address.
func FormatProxyURL(address string) string { return proxyScheme + "://" + address }

type emulatorDialer struct {
	address string
	forward proxy.ContextDialer
}

func (d *emulatorDialer) Dial(network, target string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, target)
}

func (d *emulatorDialer) DialContext(ctx context.Context, network, target string) (net.Conn, error) {
	connection, err := d.forward.DialContext(ctx, network, d.address)
	if err != nil {
		return nil, err
	}
	reply, err := requestLink(ctx, connection, target)
	if err == nil && reply == replyConnected {
		return connection, nil
	}
	_ = connection.Close()
	switch {
	case err != nil:
		return nil, err
	case reply == replyRefused:
		return nil, syscall.ECONNREFUSED
	case reply == replyDirect:
		return d.forward.DialContext(ctx, network, target)
	default:
		return nil, fmt.Errorf("unexpected reply %q", reply)
	}
}

func requestLink(ctx context.Context, emulator net.Conn, target string) (byte, error) {
	stop := context.AfterFunc(ctx, func() { _ = emulator.SetDeadline(time.Now()) })
	var reply [1]byte
	_, err := io.WriteString(emulator, target+"\n")
	if err == nil {
		_, err = io.ReadFull(emulator, reply[:])
	}
	if !stop() {
		err = ctx.Err()
	}
	return reply[0], err
}
