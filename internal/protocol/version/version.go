// Package version lets two consecutive releases run in one cluster. docs/operating/upgrades.md is the manual.
//
// The rules:
//
//  1. A build supports at most two consecutive cluster versions. The cluster's record names the active one.
//  2. Every message, command, field and stored format is written at the active version. Each difference between
//     two versions has a Gate, which its writer checks. Readers accept both forms at any time.
//  3. A version becomes active only after every process that was not skipped has durably refused earlier builds.
//  4. A build stops before it stores or passes on a record that needs a later one, because it would drop the unknown fields.
package version

import (
	"fmt"
	"strconv"
)

// Cluster is a cluster version.
type Cluster uint32

// First is the version of a record that names none.
const First Cluster = 1

// Range holds the cluster versions from Oldest to Newest.
type Range struct {
	Oldest Cluster `json:"oldest"`
	Newest Cluster `json:"newest"`
}

// GetSupported returns the versions of this build.
func GetSupported() Range { return NewRange(Newest) }

// NewRange returns the versions of a build whose newest is the argument.
func NewRange(newest Cluster) Range { return Range{Oldest: max(First, newest-1), Newest: newest} }

// Overlaps reports whether a version is in both ranges.
func (r Range) Overlaps(other Range) bool {
	return max(r.Oldest, other.Oldest) <= min(r.Newest, other.Newest)
}

// Contains reports whether cluster is in the range.
func (r Range) Contains(cluster Cluster) bool { return r.Overlaps(Range{cluster, cluster}) }

// String implements fmt.Stringer.
func (r Range) String() string {
	if r.Oldest == r.Newest {
		return strconv.Itoa(int(r.Newest))
	}
	return fmt.Sprintf("%d-%d", r.Oldest, r.Newest)
}

// UnsupportedError ends a process whose build must not take part in the cluster.
type UnsupportedError struct {
	Supported Range
	Required  Cluster
}

// Error implements error.
func (e *UnsupportedError) Error() string {
	if e.Required > e.Supported.Newest {
		return fmt.Sprintf("the cluster requires version %d, but this build (release %s) supports up to cluster version %d; "+
			"install the release that the other processes run", e.Required, GetBuild().Release, e.Supported.Newest)
	}
	return fmt.Sprintf("the cluster is at version %d, but this build (release %s) supports cluster version %d and later; "+
		"first upgrade to a release whose newest version is %d, and run `epochlog upgrade finalize`",
		e.Required, GetBuild().Release, e.Supported.Oldest, e.Required+1)
}

// CheckMinimum returns an *UnsupportedError if a build with these versions is older than minimum allows.
func (r Range) CheckMinimum(minimum Cluster) error {
	if minimum > r.Newest {
		return &UnsupportedError{r, minimum}
	}
	return nil
}

// CheckActive returns an *UnsupportedError unless a build with these versions can write at active.
func (r Range) CheckActive(active Cluster) error {
	if !r.Contains(active) {
		return &UnsupportedError{r, active}
	}
	return nil
}
