package datadir

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strconv"
)

// serverFile is a file in pg_wal that applies to one start of the server.
type serverFile struct {
	Postmaster string `json:"postmaster"`
	Value      any    `json:"value"`
}

// ReadServerFile reports whether the file is of the running server. If so, it has set value, which is a pointer.
func ReadServerFile(directory, name string, value any) bool {
	content, err := os.ReadFile(filepath.Join(directory, WALDirectory, name))
	file := serverFile{Value: value}
	return err == nil && json.Unmarshal(content, &file) == nil && file.Postmaster == strconv.Quote(ReadPostmasterIdentity(directory))
}

// WriteServerFile stores value for as long as the running server lives.
func WriteServerFile(directory, name string, value any) error {
	content, err := json.Marshal(serverFile{strconv.Quote(ReadPostmasterIdentity(directory)), value}) // Its path need not be UTF-8.
	return errors.Join(err, os.WriteFile(filepath.Join(directory, WALDirectory, name), content, 0o600))
}
