package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/provision"
)

// State is what a process is doing.
type State string

// The states of a process.
const (
	StateRunning State = "running"
	StatePaused  State = "paused"
	StateStopped State = "stopped"
)

// Definition is the stored description of a data node or witness.
type Definition struct {
	linkemulator.Host
	IsWitness       bool   `json:"is_witness"`
	EmulatorAddress string `json:"emulator_address"`
}

// Process is a snapshot of a data node or witness.
type Process struct {
	Definition
	State State `json:"state"`
	// PID is 0 while the process is stopped.
	PID    int    `json:"pid"`
	Limits Limits `json:"limits,omitzero"`
	// Cores is empty if it may run on any.
	Cores []int `json:"cores,omitempty"`
}

type managedProcess struct {
	Definition
	child  *child // nil until the first start
	paused bool
	cores  []int
	limits Limits
	// limitsPipe is the stdin of child.
	limitsPipe io.Writer
}

func (p *managedProcess) isStopped() bool { return p.child == nil || p.child.hasExited() }

func (p *managedProcess) getSnapshot() Process {
	snapshot := Process{Definition: p.Definition, State: StateStopped, Limits: p.limits, Cores: p.cores}
	if !p.isStopped() {
		if snapshot.State, snapshot.PID = StateRunning, p.child.command.Process.Pid; p.paused {
			snapshot.State = StatePaused
		}
	}
	return snapshot
}

// ListProcesses returns every process, in order of creation.
func (c *Cluster) ListProcesses() []Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	snapshots := make([]Process, len(c.processes))
	for index, process := range c.processes {
		snapshots[index] = process.getSnapshot()
	}
	return snapshots
}

// FindProcess returns the named process, or the zero Process.
func (c *Cluster) FindProcess(name string) Process {
	for _, process := range c.ListProcesses() {
		if process.Name == name {
			return process
		}
	}
	return Process{}
}

// ListCrashes describes each exit that the supervisor did not cause.
func (c *Cluster) ListCrashes() []string {
	c.crashMutex.Lock()
	defer c.crashMutex.Unlock()
	return slices.Clone(c.crashes)
}

// GetDataDirectory returns the data directory of the named process.
func (c *Cluster) GetDataDirectory(name string) string {
	return filepath.Join(c.options.Directory, name, provision.DataDirectoryName)
}

// GetConfigPath returns the configuration file of the named process.
func (c *Cluster) GetConfigPath(name string) string {
	return filepath.Join(c.options.Directory, name, provision.ConfigFileName)
}

// GetLogPath returns the file that holds the output of the named process.
func (c *Cluster) GetLogPath(name string) string { return GetLogPath(c.options.Directory, name) }

// GetLogPath returns the output file of the named process of the cluster in directory.
func GetLogPath(directory, name string) string { return filepath.Join(directory, name, "output.log") }

// Start starts those of the selected processes that are stopped. Here and in
// the other methods, a name selects a process or all processes of a site.
func (c *Cluster) Start(names ...string) error {
	return c.updateProcesses(names, func(process *managedProcess) error {
		if !process.isStopped() {
			return nil
		}
		return c.startProcess(process)
	})
}

// Kill sends SIGKILL, and waits until the processes are gone.
func (c *Cluster) Kill(names ...string) error {
	return c.signalProcesses(names, (*child).waitForExit, syscall.SIGKILL)
}

// Terminate sends SIGTERM, and waits until the processes are gone.
func (c *Cluster) Terminate(names ...string) error {
	return c.signalProcesses(names, (*child).waitForExit, syscall.SIGTERM, syscall.SIGCONT)
}

// DumpStacks sends SIGQUIT, and waits until the processes have logged their goroutines and are gone.
func (c *Cluster) DumpStacks(names ...string) error {
	return c.signalProcesses(names, (*child).waitForExit, syscall.SIGQUIT, syscall.SIGCONT)
}

// Pause sends SIGSTOP, and waits until the processes are frozen.
func (c *Cluster) Pause(names ...string) error {
	return c.signalProcesses(names, (*child).waitForStop, syscall.SIGSTOP)
}

// Resume sends SIGCONT.
func (c *Cluster) Resume(names ...string) error {
	return c.signalProcesses(names, func(*child) {}, syscall.SIGCONT)
}

// signalProcesses signals every process before it waits for any, so that a
// site fails at one moment.
func (c *Cluster) signalProcesses(names []string, wait func(*child), signals ...syscall.Signal) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	selected, err := c.selectProcesses(names)
	selected = slices.DeleteFunc(selected, (*managedProcess).isStopped)
	for _, process := range selected {
		for _, signal := range signals {
			process.child.sendSignal(signal)
			process.paused = signal == syscall.SIGSTOP
		}
	}
	for _, process := range selected {
		wait(process.child)
	}
	return err
}

func (c *Cluster) startProcess(process *managedProcess) error {
	subcommand := "node"
	if process.IsWitness {
		subcommand = "witness"
	}
	command := exec.Command(c.options.Executable, subcommand, "--config", c.GetConfigPath(process.Name)) //nolint:noctx // Close ends it.
	command.Env = append(os.Environ(), limitsVariable+"="+c.GetDataDirectory(process.Name))
	limitsPipe, err := command.StdinPipe()
	if err != nil {
		return err
	}
	started, err := startChild(command, c.GetLogPath(process.Name), process.cores, func(state *os.ProcessState) {
		c.crashMutex.Lock()
		defer c.crashMutex.Unlock()
		c.crashes = append(c.crashes, c.describeCrash(process.Name, state))
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	process.child, process.paused, process.limitsPipe = started, false, limitsPipe
	process.sendLimits()
	return nil
}

func (c *Cluster) describeCrash(name string, state *os.ProcessState) string {
	return fmt.Sprintf("%s ended with %v; see %s", name, state, c.GetLogPath(name))
}

func (c *Cluster) updateProcesses(names []string, update func(*managedProcess) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	selected, err := c.selectProcesses(names)
	for _, process := range selected {
		err = errors.Join(err, update(process))
	}
	return err
}

// selectProcesses returns nothing if any of names is unknown.
func (c *Cluster) selectProcesses(names []string) ([]*managedProcess, error) {
	if c.closed {
		return nil, errors.New("the cluster is shut down")
	}
	var selected []*managedProcess
	var known []string
	for _, process := range c.processes {
		known = append(known, process.Name, process.Site)
		if linkemulator.Selector(names).Matches(process.Host) {
			selected = append(selected, process)
		}
	}
	slices.Sort(known)
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("no process or site is named %q; expected one of %s", name, strings.Join(slices.Compact(known), ", "))
		}
	}
	return selected, nil
}
