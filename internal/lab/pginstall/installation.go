// Package pginstall runs the programs of an installed PostgreSQL, with or without root.
package pginstall

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
)

// nobodyID is the user and group that runs PostgreSQL for root, which it refuses.
const nobodyID = 65534

// Installation runs PostgreSQL's programs in one directory.
type Installation struct {
	BinaryDirectory string
	// Directory is the working directory, to which GrantAccess must have been applied.
	Directory string
}

// FindBinaryDirectory returns the directory of the postgres on PATH, or else
// that of the newest version in the packages of Debian or the PGDG.
func FindBinaryDirectory() (string, error) {
	debian, _ := filepath.Glob("/usr/lib/postgresql/[1-9][0-9]/bin/postgres") // The patterns are valid.
	redHat, _ := filepath.Glob("/usr/pgsql-[1-9][0-9]/bin/postgres")
	for _, candidate := range slices.Backward(slices.Concat(redHat, debian, []string{"postgres"})) {
		if path, err := exec.LookPath(candidate); err == nil {
			path, err = filepath.EvalSymlinks(path)
			return filepath.Dir(path), err
		}
	}
	return "", errors.New("the program postgres was not found: install PostgreSQL 15 or later, or add its bin directory to PATH")
}

// GrantAccess gives a tree to the user that runs PostgreSQL.
func GrantAccess(root string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	return filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error { return os.Lchown(path, nobodyID, nobodyID) })
}

// NewCommand returns a program that ends with the caller, and ignores its PG* variables.
func (i Installation) NewCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(i.BinaryDirectory, program), arguments...) //nolint:noctx // A server is stopped with a signal.
	// Without the tests' GORACE, each restore_command that has the race detector sleeps for a second at its exit.
	command.Dir, command.Env = i.Directory, []string{"LC_ALL=C", "PATH=" + os.Getenv("PATH"), "GORACE=" + os.Getenv("GORACE")}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
	}
	return command
}
