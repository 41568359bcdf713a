package repoimport

import (
	"context"
	"io"
	"os"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// stashRef holds uncommitted work of one work tree. Git's servers refuse it too.
const stashRef = "refs/stash"

// Source is a local repository or a bundle, with its refs as they were when it was opened.
type Source struct {
	format object.Format
	refs   map[string]object.ID
	// headCandidates holds the branches that may be the default one. A bundle has only the value of HEAD.
	headCandidates []string
	// hasAllRefs means that a ref which is absent from refs does not exist.
	hasAllRefs bool
	// deletionError, if not nil, refuses an import that would delete a ref.
	deletionError error
	// writePack writes a pack that completes the history of wants for a repository that has that of haves.
	writePack func(ctx context.Context, wants, haves []object.ID, output io.Writer) error
}

// OpenSource reads the refs at path. A directory needs the git executable, and a bundle does not.
func OpenSource(ctx context.Context, path string) (*Source, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return openDirectory(ctx, path)
	default:
		return openBundle(path)
	}
}

// addRef parses a line of the form "<ID> <name>".
func (s *Source) addRef(line string) error {
	value, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
	id, err := s.format.ParseID(value)
	if err == nil && name != stashRef {
		s.refs[name] = id
	}
	return err
}
