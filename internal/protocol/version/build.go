package version

import (
	"cmp"
	"fmt"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
)

// packaging/build sets these through the linker, since the go command finds no commit in a linked worktree.
var packageRelease, packageCommit string

// Build identifies a binary.
type Build struct {
	// Release is a number such as 0.4.0.
	Release string `json:"release"`
	// Commit is a hash, or the tag that `go install` was given. It is empty if the go command found no repository.
	Commit string `json:"commit,omitempty"`
	// IsModified is true if the source had uncommitted changes.
	IsModified bool  `json:"modified,omitempty"`
	Versions   Range `json:"cluster_versions"`
}

// String returns the release with the start of the commit.
func (b Build) String() string {
	if b.Commit == "" {
		return b.Release
	}
	return fmt.Sprintf("%s (%.12s)", b.Release, b.Commit)
}

// GetBuild describes this binary.
var GetBuild = sync.OnceValue(func() Build {
	info, _ := debug.ReadBuildInfo()
	return describeBuild(cmp.Or(info, &debug.BuildInfo{}))
})

var pseudoVersionPattern = regexp.MustCompile(`\d{14}-([0-9a-f]{12})$`)

func describeBuild(info *debug.BuildInfo) Build {
	build := Build{Release: cmp.Or(packageRelease, release) + releaseSuffix, Commit: packageCommit, Versions: GetSupported()}
	// `go install MODULE@VERSION` has no repository, only the module's version.
	if match := pseudoVersionPattern.FindStringSubmatch(info.Main.Version); match != nil {
		build.Commit = match[1]
	} else if strings.HasPrefix(info.Main.Version, "v") {
		build.Commit = info.Main.Version
	}
	for _, setting := range info.Settings {
		switch setting.Key {
		case "vcs.revision":
			build.Commit = setting.Value
		case "vcs.modified":
			build.IsModified = setting.Value == "true"
		}
	}
	return build
}
