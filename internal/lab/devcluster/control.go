package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/epochlog/epochlog/internal/lab/linkemulator"
)

const socketName = "supervisor.sock"

// ErrNotRunning means that no supervisor serves the directory.
var ErrNotRunning = errors.New("no development cluster is running")

// Action names what a Request asks of the supervisor.
type Action string

// The actions. Each calls the Cluster method of a similar name.
const (
	ActionList         Action = "list"
	ActionDown         Action = "down"
	ActionAdd          Action = "add"
	ActionStop         Action = "stop"
	ActionKill         Action = "kill"
	ActionPause        Action = "pause"
	ActionResume       Action = "resume"
	ActionStart        Action = "start"
	ActionWipe         Action = "wipe"
	ActionSaveImage    Action = "snapshot"
	ActionRestoreImage Action = "rollback"
	ActionPartition    Action = "partition"
	ActionHeal         Action = "heal"
	ActionLink         Action = "link"
	ActionLimit        Action = "limit"
)

// Request is one command to the supervisor. Action selects the fields that apply.
type Request struct {
	Action    Action                 `json:"action"`
	Names     []string               `json:"names,omitempty"`
	Process   Definition             `json:"process,omitzero"`
	Partition linkemulator.Partition `json:"partition,omitzero"`
	Link      linkemulator.Link      `json:"link,omitzero"`
	Limits    Limits                 `json:"limits,omitzero"`
}

type response struct {
	Error     string    `json:"error,omitempty"`
	Processes []Process `json:"processes"`
}

// getSocketPath goes through a descriptor, because a socket's path is limited
// to 107 bytes.
func getSocketPath(directory *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), socketName)
}

// Serve executes the requests that SendRequest sends to the cluster's directory
// until ctx ends or ActionDown arrives. It calls onListening once they can be
// sent. Only the directory's owner can reach the socket.
func (c *Cluster) Serve(ctx context.Context, onListening func()) error {
	socketPath := filepath.Join(c.options.Directory, socketName)
	_ = os.Remove(socketPath) // left by a supervisor that was killed
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: getSocketPath(c.lockedDirectory)})
	if err != nil {
		return err
	}
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	context.AfterFunc(ctx, closeListener)
	if err := os.Chmod(socketPath, 0o600); err != nil {
		return err
	}
	onListening()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		handlers.Go(func() { c.serveConnection(ctx, connection, closeListener) })
	}
}

func (c *Cluster) serveConnection(ctx context.Context, connection net.Conn, closeListener func()) {
	defer func() { _ = connection.Close() }()
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	var request Request
	if err := json.NewDecoder(connection).Decode(&request); !stopWatching() || err != nil {
		return
	}
	var reply response
	if request.Action == ActionDown {
		closeListener() // while the directory is open, so that the socket is unlinked
		c.Close()
	} else if err := c.executeRequest(request); err != nil {
		reply.Error = err.Error()
	}
	reply.Processes = c.ListProcesses()
	_ = json.NewEncoder(connection).Encode(reply)
}

func (c *Cluster) executeRequest(request Request) error {
	actions := map[Action]func(...string) error{
		ActionStop: c.Terminate, ActionKill: c.Kill, ActionPause: c.Pause, ActionResume: c.Resume, ActionStart: c.Start,
		ActionWipe: c.Wipe, ActionSaveImage: c.SaveImage, ActionRestoreImage: c.RestoreImage,
		ActionList:      func(...string) error { return nil },
		ActionHeal:      func(...string) error { c.Heal(); return nil },
		ActionPartition: func(...string) error { return c.AddPartition(request.Partition) },
		ActionLink:      func(...string) error { return c.SetLink(request.Link) },
		ActionLimit:     func(names ...string) error { return c.SetLimits(request.Limits, names...) },
		ActionAdd: func(...string) error {
			_, err := c.AddProcess(request.Process.Name, request.Process.Site, request.Process.IsWitness)
			return err
		},
	}
	if execute := actions[request.Action]; execute != nil {
		return execute(request.Names...)
	}
	return fmt.Errorf("the running supervisor does not know the action %q", request.Action)
}

// SendRequest has the supervisor of directory execute request, and returns the
// processes as they are afterwards.
func SendRequest(ctx context.Context, directory string, request Request) ([]Process, error) {
	connection, err := dialSupervisor(ctx, directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("%w in %s; start one with `epochlog dev up`", ErrNotRunning, directory)
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	var reply response
	if err := json.NewEncoder(connection).Encode(request); err != nil {
		return nil, err
	}
	if err := json.NewDecoder(connection).Decode(&reply); err != nil {
		return nil, fmt.Errorf("read the supervisor's reply: %w", err)
	}
	if reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	return reply.Processes, nil
}

func dialSupervisor(ctx context.Context, directory string) (net.Conn, error) {
	opened, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer func() { _ = opened.Close() }()
	return new(net.Dialer).DialContext(ctx, "unix", getSocketPath(opened))
}
