package browse

import (
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
)

// pathPattern is a pathspec of git whose only wildcard is *, which also matches slashes.
type pathPattern struct {
	text string
	// root is the file or directory that holds every match.
	root string
}

func newPathPattern(text string) pathPattern {
	text = strings.Join(SplitPath(text), "/")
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
