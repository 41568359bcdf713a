// Package manualtest checks the Markdown pages of the repository.
package manualtest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repositoryRoot = os.DirFS("../../..")

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w\- ]`)
)

// readProse returns the page without its code blocks.
func readProse(t *testing.T, pagePath string) string {
	t.Helper()
	content, err := fs.ReadFile(repositoryRoot, pagePath)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the anchors that GitHub gives the headings of the page.
func listAnchors(t *testing.T, pagePath string) (anchors []string) {
	t.Helper()
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, pagePath), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// listPages omits the journal, whose entries describe earlier states of the manual.
func listPages(t *testing.T) (pagePaths []string) {
	t.Helper()
	require.NoError(t, fs.WalkDir(repositoryRoot, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if filePath == "journal" || filePath == "dist" {
			return fs.SkipDir
		}
		if path.Ext(filePath) == ".md" {
			pagePaths = append(pagePaths, filePath)
		}
		return err
	}))
	require.Contains(t, pagePaths, "docs/guide.md")
	return pagePaths
}

func TestEveryRelativeLinkHasATarget(t *testing.T) {
	for _, pagePath := range listPages(t) {
		for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, pagePath), -1) {
			link := match[1]
			if strings.Contains(link, "://") {
				continue
			}
			targetPath := pagePath
			relativePath, anchor, _ := strings.Cut(link, "#")
			if relativePath != "" {
				targetPath = path.Join(path.Dir(pagePath), relativePath)
			}
			_, err := fs.Stat(repositoryRoot, targetPath)
			if assert.NoError(t, err, "%s links to %s", pagePath, link) && anchor != "" {
				assert.Contains(t, listAnchors(t, targetPath), anchor, "%s links to %s", pagePath, link)
			}
		}
	}
}
