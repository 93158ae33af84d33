package restore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

// Restore and ServeReadAhead talk over a Unix socket. A connection carries one
// packet with a segment's name. The answer repeats the name and carries the
// file's descriptor, or the connection is closed.
const (
	handoverVersion  = 1
	handoverNetwork  = "unixpacket"
	segmentNameBytes = 24
)

// findReadAheadAddress returns the socket of the read-ahead for one start of
// one server and one source of WAL, or nil if no server is recovering. The
// address is abstract, so it vanishes with the process that listens on it.
func findReadAheadAddress(options Options, path string) *net.UnixAddr {
	identity := datadir.ReadPostmasterIdentity(options.DataDirectory)
	if identity == "" || options.StartReadAhead == nil {
		return nil
	}
	// Containers may share a network namespace, and have equal PIDs and paths.
	var directory unix.Stat_t
	if unix.Stat(filepath.Dir(path), &directory) != nil {
		return nil
	}
	key := fmt.Appendf(nil, "%d %q %d %d %q %q %d %#v", handoverVersion, identity, directory.Dev, directory.Ino,
		options.ArchiveURL+string(options.Cluster), options.LogName, options.ArchiveLogID, options.Source)
	return &net.UnixAddr{Net: handoverNetwork, Name: fmt.Sprintf("@epochlog-read-ahead-%x", sha256.Sum256(key))}
}

// startReadAhead listens before the new process starts, so that the next call
// of Restore finds it however soon it comes.
func startReadAhead(address *net.UnixAddr, start func(listener *os.File) error) error {
	listener, err := net.ListenUnix(address.Net, address)
	if err != nil {
		return err
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return err
	}
	defer file.Close()
	return start(file)
}

// checkPeer refuses another user, since an abstract socket has no permissions.
func checkPeer(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = errors.Join(controlErr, err); err == nil && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("the read-ahead socket's peer has UID %d, expected %d", peer.Uid, os.Geteuid())
	}
	return err
}

// takeSegment links the segment from the read-ahead process to path.
func takeSegment(ctx context.Context, address *net.UnixAddr, name, path string) error {
	conn, err := net.DialUnix(address.Net, nil, address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := checkPeer(conn); err != nil {
		return err
	}
	if _, err := conn.Write([]byte(name)); err != nil {
		return err
	}
	answer, control := make([]byte, segmentNameBytes), make([]byte, unix.CmsgSpace(4))
	_, controlBytes, _, _, err := conn.ReadMsgUnix(answer, control)
	if err != nil {
		return err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlBytes])
	if err != nil || len(messages) != 1 || string(answer) != name {
		return fmt.Errorf("the read-ahead process does not have %s", name)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return err
	}
	err = unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", descriptors[0]), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	return errors.Join(err, unix.Close(descriptors[0]))
}

// serveSegment answers one request, which must be for expectedName, with the
// result of awaitFile. That is nil if the segment could not be read.
func serveSegment(listener net.Listener, expectedName string, awaitFile func() *os.File) (err error) {
	conn, err := acceptOwnUser(listener)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			listener.Close() // The caller can then start another process at this address.
		}
		_ = conn.Close()
	}()
	name := make([]byte, segmentNameBytes)
	if _, err := conn.Read(name); err != nil {
		return err
	}
	if string(name) != expectedName {
		return fmt.Errorf("the request is for %q, expected %s", name, expectedName)
	}
	file := awaitFile()
	if file == nil {
		return fmt.Errorf("%s could not be read ahead", name)
	}
	defer file.Close()
	_, _, err = conn.WriteMsgUnix(name, unix.UnixRights(int(file.Fd())), nil)
	return err
}

func acceptOwnUser(listener net.Listener) (*net.UnixConn, error) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn, isUnix := accepted.(*net.UnixConn); isUnix && checkPeer(conn) == nil {
			return conn, nil
		}
		accepted.Close()
	}
}
