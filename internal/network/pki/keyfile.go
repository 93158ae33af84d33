package pki

import (
	"fmt"
	"io"
	"os"
	"runtime"
)

// ReadKeyFile returns the content of a private key file. It refuses one that every user can
// read or write. Access by a group is allowed, since that is how a container gets a secret.
func ReadKeyFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// Go reports mode 0666 on Windows, whatever the file's access control list says.
	if mode := info.Mode().Perm(); mode&0o006 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("private key %[1]s has mode %04[2]o, which gives every user access; run `chmod o-rw %[1]s`, or mount the secret with mode 0440 or 0400", path, mode)
	}
	return io.ReadAll(file)
}
