package browse

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// pathPattern is a pathspec of git whose only wildcard is *, which also matches slashes.
type pathPattern struct {
	text string
	// root is the file or directory that holds every match.
	root string
}

func newPathPattern(text string) pathPattern {
	text = CleanPath(text)
	root, _, hasWildcard := strings.Cut(text, "*")
	if hasWildcard {
		root = root[:max(strings.LastIndexByte(root, '/'), 0)]
	}
	return pathPattern{text: text, root: root}
}

func (p pathPattern) hasWildcard() bool { return p.root != p.text }

// matchPath reports whether p selects path, which is at or below root.
func (p pathPattern) matchPath(path string) bool {
	return !p.hasWildcard() || refname.Match(p.text, path) || strings.HasPrefix(path, p.text+"/")
}

// selectChanges removes from changes those that p does not select.
func (p pathPattern) selectChanges(changes []revwalk.Change) []revwalk.Change {
	return slices.DeleteFunc(changes, func(change revwalk.Change) bool { return !p.matchPath(change.Path) })
}
