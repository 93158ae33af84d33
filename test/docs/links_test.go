// Package docs checks the Markdown pages of the repository, or those of an unpacked package.
package docs

import (
	"flag"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"

	"github.com/epochlog/epochlog/internal/lab/require"
)

var rootDirectory = flag.String("root", "../..", "the directory with README.md: the repository, or a package's share/doc/epochlog")

type page struct {
	anchors map[string]bool
	links   []string
}

var anchorPunctuation = regexp.MustCompile(`[^\pL\pN _-]`)

// addAnchor derives a heading's anchor as GitHub does. A repeated heading gets the suffix -1, -2 and so on.
func (p *page) addAnchor(heading string) {
	base := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for suffix := 1; p.anchors[anchor]; suffix++ {
		anchor = fmt.Sprintf("%s-%d", base, suffix)
	}
	p.anchors[anchor] = true
}

func getPlainText(node ast.Node, source []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(source))
	}
	var plainText strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		plainText.WriteString(getPlainText(child, source))
	}
	return plainText.String()
}

func parsePage(source []byte) (page, error) {
	parsed := page{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	err := ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			parsed.addAnchor(getPlainText(node, source))
		case *ast.Link:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Image:
			parsed.links = append(parsed.links, string(node.Destination))
		}
		return ast.WalkContinue, nil
	})
	return parsed, err
}

// loadPages returns the Markdown pages of root by their paths. It skips hidden directories.
func loadPages(t *testing.T, root fs.FS) map[string]page {
	t.Helper()
	pages := map[string]page{}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		source, err := fs.ReadFile(root, name)
		if err == nil {
			pages[name], err = parsePage(source)
		}
		return err
	}))
	return pages
}

// resolveLink returns the path and the anchor that a link of the page pageName refers to. The path is empty for an absolute URL.
func resolveLink(pageName, link string) (target, anchor string, err error) {
	parsed, err := url.Parse(link)
	switch {
	case err != nil || parsed.IsAbs():
		return "", "", err
	case parsed.Path == "":
		return pageName, parsed.Fragment, nil
	}
	return path.Join(path.Dir(pageName), parsed.Path), parsed.Fragment, nil
}

// findBrokenLinks returns "PAGE: LINK" for each link whose file or anchor is not in root, sorted.
func findBrokenLinks(root fs.FS, pages map[string]page) []string {
	var brokenLinks []string
	for name, parsed := range pages {
		for _, link := range parsed.links {
			target, anchor, err := resolveLink(name, link)
			if target != "" {
				_, err = fs.Stat(root, target)
			}
			if err != nil || (anchor != "" && !pages[target].anchors[anchor]) {
				brokenLinks = append(brokenLinks, name+": "+link)
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func TestLinksAndAnchorsResolve(t *testing.T) {
	root := os.DirFS(*rootDirectory)
	pages := loadPages(t, root)
	require.Equal(t, "the presence of links in README.md", len(pages["README.md"].links) > 0, true)
	for _, link := range findBrokenLinks(root, pages) {
		t.Errorf("broken link in %s", link)
	}
}

func TestOnlyBrokenLinksAreReported(t *testing.T) {
	root := fstest.MapFS{
		"README.md": {Data: []byte("# Top\n[a](docs/a.md#the-log-flag---log) [b](docs/a.md#again-1) [c](docs) [d](#top) " +
			"[e](https://example.com/#x) `[f](code.md)`\n\n[g](docs/a.md#comment) [h](#missing) [i](../README.md)\n")},
		"docs/a.md": {Data: []byte("# The log flag: `--log`\n## Again\n## Again\n```sh\n# comment\n```\n" +
			"| Page |\n|---|\n| [j](../README.md) ![k](missing.png) |\n")},
	}
	require.Equal(t, "the broken links", strings.Join(findBrokenLinks(root, loadPages(t, root)), ", "),
		"README.md: #missing, README.md: ../README.md, README.md: docs/a.md#comment, docs/a.md: missing.png")
}
