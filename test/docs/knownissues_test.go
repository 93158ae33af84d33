package docs

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func listMatches(pattern, text string) (matches []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		matches = append(matches, match[1])
	}
	return matches
}

func TestREADMENamesEveryKnownIssueInOrder(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	page, err := os.ReadFile("../../docs/reference/known-issues.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	require.Equal(t, "the README's list", listMatches(`(?m)^- (.*)$`, section), listMatches(`(?m)^- \*\*(.*?)\*\*`, string(page)))
}
