package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// resumeName is the file with which a failed recovery can be continued. It has the result of formatRequest,
// and then a line for each setting to which the target was resolved.
const resumeName = "epochlog_incomplete_restore"

func (o *RecoveryOptions) formatRequest(backupID string) string {
	return fmt.Sprintf("version 1\nbackup %s\ntarget %q\n", backupID, listTargetSettings(o.Target))
}

func readResumeFile(directory string) string {
	content, _ := os.ReadFile(filepath.Join(directory, resumeName)) // Without it, a directory that is not empty is refused.
	return string(content)
}

// findResumedBackupID returns that of the incomplete recovery in directory, or "".
func findResumedBackupID(directory string) (id string) {
	_, _ = fmt.Sscanf(readResumeFile(directory), "version 1\nbackup %s\n", &id) // A failure leaves it empty.
	return id
}

// loadResumeFile reports whether DataDirectory holds an incomplete recovery for request, and then adopts its target.
func (o *RecoveryOptions) loadResumeFile(request string) bool {
	rest, isSame := strings.CutPrefix(readResumeFile(o.DataDirectory), request)
	if !isSame {
		return false
	} else if rest == "" { // 0.4.0 resolved no target.
		o.targetSettings = listTargetSettings(o.Target)
	}
	for line := range strings.Lines(rest) {
		setting, err := strconv.Unquote(strings.TrimSpace(line))
		if err != nil {
			return false
		}
		o.targetSettings = append(o.targetSettings, setting)
	}
	return true
}

func (o *RecoveryOptions) writeResumeFile(request string) error {
	lines := []string{request}
	for _, setting := range o.targetSettings {
		lines = append(lines, strconv.Quote(setting)+"\n")
	}
	return os.WriteFile(filepath.Join(o.DataDirectory, resumeName), []byte(strings.Join(lines, "")), 0o600)
}
