package version

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestOnlyConsecutiveBuildsOverlap(t *testing.T) {
	for newest, expected := range map[Cluster]bool{1: false, 2: true, 3: true, 4: true, 5: false} {
		require.Equal(t, "overlap with the versions "+NewRange(newest).String(), NewRange(3).Overlaps(NewRange(newest)), expected)
	}
}

func TestUnsupportedErrorNamesBothVersions(t *testing.T) {
	build := NewRange(3)
	require.NoError(t, build.CheckMinimum(1))
	require.NoError(t, build.CheckActive(2))
	require.ErrorContains(t, build.CheckMinimum(4),
		"requires version 4, but this build (release "+GetBuild().Release+") supports up to cluster version 3")
	require.ErrorContains(t, build.CheckActive(1), "first upgrade to a release whose newest version is 2")
}

func TestEveryKindOfBuildHasTheReleaseAndItsCommit(t *testing.T) {
	const hash = "0123456789abcdef0123456789abcdef01234567"
	for kind, test := range map[string]struct {
		moduleVersion, revision, expected string
	}{
		"go build":               {"v0.0.0-20270110111417-0123456789ab+dirty", hash, hash},
		"go install of a commit": {"v0.4.1-0.20270110111417-0123456789ab", "", hash[:12]},
		"go install of a tag":    {"v0.4.0", "", "v0.4.0"},
		"no repository":          {"(devel)", "", ""},
	} {
		info := &debug.BuildInfo{Main: debug.Module{Version: test.moduleVersion}}
		if test.revision != "" {
			info.Settings = []debug.BuildSetting{{Key: "vcs.revision", Value: test.revision}}
		}
		require.Equal(t, kind, describeBuild(info), Build{Release: release + releaseSuffix, Commit: test.expected, Versions: GetSupported()})
	}
}

func TestChangelogAgreesWithTheReleaseAndTheFrozenVersion(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	require.NoError(t, err)
	headings := regexp.MustCompile(`(?m)^## (\S+) (.*)$`).FindAllStringSubmatch(string(changelog), -1)
	require.Equal(t, "the first release of CHANGELOG.md", headings[0][1], release)
	if !strings.Contains(headings[0][2], "Unreleased") {
		require.Equal(t, "LastFrozen of a published release", LastFrozen, releaseVersion)
	}
	if releaseVersion > LastFrozen+1 {
		t.Errorf("releaseVersion is %d and LastFrozen is %d, but a release may add only one cluster version", releaseVersion, LastFrozen)
	}
}
