package restore

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
)

// keptWALSetting keeps the log's last commit, and the first WAL of the new timeline, until the receiver has made its slot.
const keptWALSetting = "wal_keep_size = '1GB'"

// ensureKeptWAL adds keptWALSetting to a copied backup if the database had no wal_keep_size. A backup without
// postgresql.conf, as from Debian, does not show that, and postgresql.auto.conf would override the operator's file.
func (o *RecoveryOptions) ensureKeptWAL(ctx context.Context, a *logview.View) error {
	size := readDirectoryConfiguration(o.DataDirectory).Find("wal_keep_size").Value
	if size == "" && !datadir.HasFile(o.DataDirectory, datadir.ConfigurationName) {
		state, _, _ := a.ReadSourceState(ctx) // A recovery to a target must not fail for the log's last records.
		if state.WALKeepSize != "0" {
			o.Report("The backup has no %s. Make sure that yours sets wal_keep_size, or the log may refuse this database later.",
				datadir.ConfigurationName)
			return nil
		}
	}
	if strings.Trim(size, "0 kMGTB") != "" {
		return nil
	}
	o.Report("Adding %s to %s, since the database had none.", keptWALSetting, datadir.AutoConfigurationName)
	path := filepath.Join(o.DataDirectory, datadir.AutoConfigurationName)
	content, err := os.ReadFile(path)
	if err = datadir.IgnoreNotExist(err); err != nil {
		return err
	}
	return os.WriteFile(path, append(content, "\n"+keptWALSetting+"\n"...), 0o600)
}
