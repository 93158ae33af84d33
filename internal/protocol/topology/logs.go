package topology

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// DefaultLogName is the name of ids.DefaultLog.
	DefaultLogName = "default"
	// MaxLogCount bounds the logs that are not deleted, with ids.DefaultLog.
	MaxLogCount = 10_000 + 1
	// maxFormerNodeTombstones is how many tombstones of nodes outside the cluster a log keeps, for when one returns.
	maxFormerNodeTombstones = 16
)

var logNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// Setting is a key and a value, as KindSetPolicy takes them.
type Setting struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// InitialReplica is a member of a new log. Boot and Disk are those of the node's running process, or empty if that is unknown.
type InitialReplica struct {
	Node string     `json:"node"`
	Boot ids.BootID `json:"boot,omitempty"`
	Disk ids.DiskID `json:"disk,omitempty"`
}

// ValidateLogName checks the form of a log's name.
func ValidateLogName(name string) error {
	if !logNamePattern.MatchString(name) {
		return Refuse("log name %.80q must be 1 to 63 lowercase letters, digits, '.', '_' or '-', and start with a letter or digit", name)
	}
	return nil
}

// FormatOldLogName returns the name that a recovery of the witnesses gives log if a later one has name too.
func FormatOldLogName(name string, log ids.LogID) string {
	return fmt.Sprintf("%.40s.old-%d", name, log)
}

// ValidateLogPattern checks a pattern for MatchLogPattern.
func ValidateLogPattern(pattern string) error {
	if _, err := path.Match(pattern, ""); err != nil || pattern == "" || len(pattern) > MaxTextBytes {
		return Refuse("log pattern %.80q is malformed; expected a name, or a pattern with *, ? or [a-z] such as 'lab-*'", pattern)
	}
	return nil
}

// MatchLogPattern reports whether name matches pattern, which has the syntax of path.Match. A malformed pattern matches nothing.
func MatchLogPattern(pattern, name string) bool {
	isMatch, err := path.Match(pattern, name)
	return isMatch && err == nil
}

// GetName returns the log's name.
func (c *Configuration) GetName() string {
	if c.Log == ids.DefaultLog {
		return DefaultLogName
	}
	return c.Name
}

// NewLogPolicy returns the policy of a new log: that of ids.DefaultLog, with settings applied.
func NewLogPolicy(defaultConfiguration *Configuration, settings []Setting) (Policy, error) {
	policy := defaultConfiguration.Policy
	for index, setting := range settings {
		switch {
		case setting.Key == failureTimeoutKey:
			return policy, Refuse("%s belongs to the whole cluster; set it with `epochlog policy set`", failureTimeoutKey)
		case slices.ContainsFunc(settings[:index], func(earlier Setting) bool { return isSameSetting(earlier.Key, setting.Key) }):
			return policy, Refuse("policy key %.64q replaces an earlier setting of this request; give only one", setting.Key)
		}
		err := policy.setValue(setting.Key, setting.Value)
		if err != nil && setting.Key == "archive_url" {
			return policy, err // It omits the value, which may hold a credential.
		} else if err != nil {
			return policy, refusePolicyValue(setting.Key, setting.Value, err)
		}
	}
	return policy, policy.Validate()
}

// CheckCreation checks what an operator gave in change, a KindCreateLog, and returns the policy of that log.
func CheckCreation(cluster *Cluster, defaultConfiguration *Configuration, change Change) (Policy, error) {
	if change.Name == DefaultLogName {
		return Policy{}, Refuse("the log `default` always exists")
	}
	if err := cmp.Or(checkTextLengths(change), ValidateLogName(change.Name)); err != nil {
		return Policy{}, err
	}
	policy, err := NewLogPolicy(defaultConfiguration, change.Settings)
	if err != nil {
		return policy, err
	}
	return policy, change.Placement.validate(cluster, policy)
}

// CreateLog returns the records at epoch 1 of the log that change, a KindCreateLog, creates. It is pure. The caller checks that
// the name and the ID are unused, and MaxLogCount. The result is valid only under the epoch of cluster.
//
// The commit set is the start of change.Replicas. If it names the primary's process, the log starts in term 1 under the first
// opening of that replica. A new replica is as empty as an emptied one, so only the disk IDs in this record tell them apart later.
// Otherwise the log starts in term 0, as a cluster does, and the witnesses appoint its first primary.
func CreateLog(cluster *Cluster, defaultConfiguration *Configuration, change Change) (*View, error) {
	policy, err := CheckCreation(cluster, defaultConfiguration, change)
	if err != nil {
		return nil, err
	}
	if change.Log == ids.DefaultLog || len(change.Replicas) <= policy.SyncStandbys {
		return nil, Refuse("a new log needs an ID, and replicas for its primary and sync_standbys = %d", policy.SyncStandbys)
	}
	created := NewView(cluster, &Configuration{
		Cluster: cluster.ClusterID, Log: change.Log, Name: change.Name, Epoch: 1, CreatedAt: change.Time.UTC(),
		Policy: policy, LogKind: LogKindRecords, Placement: change.Placement, NextID: 1,
	})
	for index, replica := range change.Replicas {
		if err := created.insertMember(Member{Name: replica.Node}, StateActive); err != nil {
			return nil, err
		}
		if index > policy.SyncStandbys {
			continue
		}
		member := created.Members[index]
		if !member.SyncEligible {
			return nil, Refuse("%s is not sync_eligible, so it cannot be in the first commit set", member.Name)
		}
		process := Process{Member: member.ID, Disk: ids.AnyDisk}
		if replica.Boot != "" && replica.Disk != "" && (index == 0 || created.Term != 0) {
			process.Boot, process.Disk, created.Term = replica.Boot, replica.Disk, 1
		}
		created.CommitSet = append(created.CommitSet, process)
	}
	sites := created.ListMemberSites(func(member *Member) bool { return created.IsInCommitSet(member.ID) })
	if len(sites) < policy.GetSyncSites() {
		return nil, Refuse("sync_sites is %d, but the first commit set spans only %d", policy.SyncSites, len(sites))
	}
	created.Placement.HomeSite = cmp.Or(change.Placement.HomeSite, created.Members[0].Site)
	created.initializeBaseline()
	created.markRecordVersion()
	return created, nil
}

// CheckRepeatedCreation returns ErrAlreadyDone if c has all that change, a KindCreateLog of its name, asks for. Otherwise it refuses.
func (c *Configuration) CheckRepeatedCreation(change Change) error {
	policy, err := NewLogPolicy(c, change.Settings)
	requested, current := change.Placement, c.GetPlacement()
	if !requested.IsAll && len(requested.Replicas) == 0 {
		requested.IsAll, requested.Replicas = current.IsAll, current.Replicas
	}
	requested.HomeSite = cmp.Or(requested.HomeSite, current.HomeSite)
	switch {
	case err != nil:
		return err
	case policy != c.Policy:
		return Refuse("log %s already exists, with another policy; to change that, run `epochlog policy set --log %[1]s KEY VALUE`", c.GetName())
	case !requested.Equal(current):
		return Refuse("log %s already exists, with another placement; to change that, run `epochlog log place %[1]s`", c.GetName())
	}
	return ErrAlreadyDone
}

// deleteLog keeps the members, whose nodes must learn of the deletion.
func deleteLog(c *Configuration, _ Change) error {
	switch {
	case c.Log == ids.DefaultLog:
		return Refuse("the log `default` cannot be deleted")
	case c.Database != nil:
		return Refuse("log %s receives the WAL of a database, whose commits wait for it; "+
			"first run `epochlog postgres detach --log %[1]s`", c.Name)
	}
	c.IsDeleted, c.SwitchoverTarget = true, 0
	return nil
}

// dropOldTombstones keeps the tombstone of a replica for as long as its node is in the cluster, since only that lets the node delete
// the files. Dropping one of ids.DefaultLog is safe: a node is refused because it is not a member, and that only improves the message.
func (c *View) dropOldTombstones() {
	maxCount := maxFormerNodeTombstones
	if c.Log == ids.DefaultLog {
		maxCount = MaxTombstones
	}
	formerCount := 0
	for index := len(c.Tombstones) - 1; index >= 0 && len(c.Tombstones) > maxCount; index-- {
		if c.Log != ids.DefaultLog && c.FindNode(c.Tombstones[index].Member.Name) != nil {
			continue
		}
		formerCount++
		if formerCount > maxCount {
			c.Tombstones = slices.Delete(c.Tombstones, index, index+1)
		}
	}
}
