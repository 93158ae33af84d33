package devcluster

import (
	"bytes"
	"os"
	"regexp"

	"github.com/epochlog/epochlog/internal/lab/linkemulator"
)

var emulatorKeyPattern = regexp.MustCompile(`(?m)^link_emulator = ['"](.*)['"]$`)

// migrateConfig replaces the key link_emulator, which commit c337096ee795 wrote, by proxy.
func migrateConfig(path string) error {
	content, err := os.ReadFile(path)
	migrated := emulatorKeyPattern.ReplaceAll(content, []byte("proxy = '"+linkemulator.FormatProxyURL("$1")+"'"))
	if err != nil || bytes.Equal(migrated, content) {
		return nil //nolint:nilerr // The process reports a file that it cannot read.
	}
	if err := os.WriteFile(path+".new", migrated, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
