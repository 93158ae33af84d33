package hostcore

import (
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// checkVersions returns a *version.UnsupportedError if this build must not take the records of a current witness.
// Only a linearizable answer shows that the build is too new, since any other may precede a finalization.
func (c *Core) checkVersions(announce *wire.Announce, isLinearizable bool) error {
	supported := c.options.Replica.Versions
	for _, record := range announce.Logs {
		if record != nil && record.RecordVersion > supported.Newest {
			return supported.CheckMinimum(record.RecordVersion)
		}
	}
	if announce.Cluster == nil {
		return nil
	}
	if err := supported.CheckMinimum(announce.Cluster.GetMinVersion()); err != nil || !isLinearizable {
		return err
	}
	return supported.CheckActive(announce.Cluster.GetActiveVersion())
}
