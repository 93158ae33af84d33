package exithelper

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/lab/require"
)

const timeout = 30 * time.Second

var isParent = flag.Bool("parent", false, "start a helper, and wait to be killed")

func TestMain(m *testing.M) {
	if flag.Parse(); *isParent {
		_, err := Start()
		fmt.Println(err)
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	os.Exit(m.Run())
}

// findHelper waits for the helper of parent to have set its name.
func findHelper(t *testing.T, parent int) (pid int) {
	t.Helper()
	require.WaitUntil(t, timeout, "the helper has started", func() bool {
		paths, _ := filepath.Glob("/proc/[0-9]*/stat")
		for _, path := range paths {
			if fields := readStat(path); len(fields) > 3 && fields[1] == "(exit-helper)" && fields[3] == strconv.Itoa(parent) {
				pid, _ = strconv.Atoi(fields[0])
			}
		}
		return pid != 0
	})
	return pid
}

func readStat(path string) []string {
	stat, _ := os.ReadFile(path) // The process may be gone.
	return strings.Fields(string(stat))
}

// getState returns "" for a process that is gone.
func getState(pid int) string {
	if fields := readStat(fmt.Sprintf("/proc/%d/stat", pid)); len(fields) > 2 {
		return fields[2]
	}
	return ""
}

func TestHelperKeepsTheMemoryOfAKilledParentUntilItExits(t *testing.T) {
	parent := exec.CommandContext(t.Context(), os.Args[0], "-parent")
	_, err := parent.StdinPipe()
	require.NoError(t, err)
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	startError, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "result of Start", startError, "<nil>\n")
	helper := findHelper(t, parent.Process.Pid)
	// A handler for one of these would run the parent's Go code in the helper.
	for _, signal := range []unix.Signal{unix.SIGINT, unix.SIGTERM, unix.SIGURG, unix.SIGQUIT, unix.SIGSTOP} {
		require.NoError(t, unix.Kill(helper, signal))
	}
	require.WaitUntil(t, timeout, "the helper has stopped", func() bool { return getState(helper) == "T" })
	require.NoError(t, unix.Kill(helper, unix.SIGCONT))
	require.WaitUntil(t, timeout, "the helper reads its pipe again", func() bool { return getState(helper) == "S" })

	// Another writer of the pipe holds the helper at the moment after its parent's exit.
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", helper))
	require.NoError(t, err)
	var writers []*os.File
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "pipe:") {
			writer, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			writers = append(writers, writer)
		}
	}
	require.NoError(t, parent.Process.Kill())
	_, err = parent.Process.Wait()
	require.NoError(t, err)
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", helper))
	if require.NoError(t, err); len(maps) == 0 {
		t.Fatal("the helper has no address space after its parent's exit")
	}
	for _, writer := range writers {
		require.NoError(t, writer.Close())
	}
	require.WaitUntil(t, timeout, "the helper has exited", func() bool { return getState(helper) == "" || getState(helper) == "Z" })
}

// An emulator for another architecture can run only the case without CLONE_VM.
func TestStopLeavesNoProcess(t *testing.T) {
	for name, cloneFlags := range map[string]uintptr{"shared": unix.CLONE_VM, "copied": uintptr(unix.SIGCHLD)} {
		t.Run(name, func(t *testing.T) {
			stop, err := startWithFlags(cloneFlags)
			require.NoError(t, err)
			helper := findHelper(t, os.Getpid())
			require.WaitUntil(t, timeout, "the helper reads its pipe", func() bool { return getState(helper) == "S" })
			require.NoError(t, stop())
			require.Equal(t, "state", getState(helper), "")
		})
	}
}

func TestHelperSharesTheAddressSpace(t *testing.T) {
	stop, err := Start()
	require.NoError(t, err)
	defer func() { require.NoError(t, stop()) }()
	helper := findHelper(t, os.Getpid())
	mapped, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	copy(mapped, "written after the start")
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", helper))
	require.NoError(t, err)
	defer memory.Close()
	seen := make([]byte, len(mapped))
	_, err = memory.ReadAt(seen, int64(uintptr(unsafe.Pointer(&mapped[0]))))
	require.NoError(t, err)
	require.Equal(t, "memory", string(seen), string(mapped))
}
