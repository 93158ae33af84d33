package transport

import "net"

// WrapRawIO returns connection, a socket, with the reads and writes of this package's
// connections, which wake no other thread of the Go runtime. It closes connection if it fails.
func WrapRawIO(connection net.Conn) (net.Conn, error) {
	wrapped, err := newSocket(connection)
	if err != nil {
		return nil, err
	}
	return wrapped, nil
}
