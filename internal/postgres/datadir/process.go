package datadir

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

const (
	// postmaster.pid starts with the PID, the data directory and the start time.
	postmasterIdentityLineCount = 3
)

// ReadPostmasterIdentity returns a text that differs for each start of the server in directory, or "" if none is running.
func ReadPostmasterIdentity(directory string) string {
	content, err := os.ReadFile(filepath.Join(directory, "postmaster.pid"))
	lines := strings.Split(string(content), "\n")
	if err != nil || len(lines) <= postmasterIdentityLineCount {
		return ""
	}
	return strings.Join(lines[:postmasterIdentityLineCount], "\n")
}

var parentPattern = regexp.MustCompile(`(?m)^PPid:\s+(\d+)$`)

// FindParent returns "" for a process that does not exist.
func FindParent(processID string) string {
	if match := parentPattern.FindStringSubmatch(ReadProcessFile(processID, "status")); match != nil {
		return match[1]
	}
	return ""
}

// ReadProcessFile returns "" for a process that does not exist.
func ReadProcessFile(processID, name string) string {
	content, _ := os.ReadFile("/proc/" + processID + "/" + name)
	return string(content)
}
