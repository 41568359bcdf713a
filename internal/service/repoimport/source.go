package repoimport

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// stashRef holds uncommitted work of one work tree. Git's servers refuse it too.
const stashRef = "refs/stash"

// Source is a local or remote repository or a bundle, with its refs as they were when it was opened.
type Source struct {
	format object.Format
	refs   map[string]object.ID
	// headCandidates holds the branches that may be the default one. A bundle has only the value of HEAD.
	headCandidates []string
	// hasAllRefs means that a ref which is absent from refs does not exist.
	hasAllRefs bool
	// oneLevelRefs is the result of ListOneLevelRefs.
	oneLevelRefs []string
	// deletionError, if not nil, refuses an import that would delete a ref.
	deletionError error
	// writePack writes a pack that completes the history of wants for a repository that has that of haves.
	// It is nil for a bundle that git has not indexed.
	writePack func(ctx context.Context, wants, haves []object.ID, output io.Writer) error
	// listCommits, if not nil, writes for each commit of that pack a line with its ID and those of its
	// parents, which precede it. It writes nothing if the whole source is within limit.
	listCommits func(ctx context.Context, wants, haves []object.ID, limit repack.SegmentLimit, output io.Writer) error
	// fetchLFSObjects is nil unless the repository is remote.
	fetchLFSObjects ingest.LFSFetcher
	// bundle is nil for a repository.
	bundle           *bundlePack
	hasPrerequisites bool
}

// OpenSource reads the refs at path. A directory needs the git executable, and a bundle does not.
func OpenSource(ctx context.Context, path string) (source *Source, err error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
	case info.IsDir():
		source, err = openDirectory(ctx, path)
	default:
		source, err = openBundle(path)
	}
	if err != nil {
		return nil, err
	}
	return source, source.renameOneLevelRefs()
}

// RenameOneLevelRef returns the imported name of a ref directly under refs/, a name that no git server accepts in a push.
func RenameOneLevelRef(name string) string {
	return "refs/one-level/" + strings.TrimPrefix(name, "refs/")
}

// ListOneLevelRefs returns the original names of the refs that RenameOneLevelRef applies to.
func (s *Source) ListOneLevelRefs() []string { return s.oneLevelRefs }

func (s *Source) renameOneLevelRefs() error {
	for name := range s.refs {
		if strings.Count(name, "/") == 1 {
			s.oneLevelRefs = append(s.oneLevelRefs, name)
		}
	}
	slices.Sort(s.oneLevelRefs)
	for _, name := range s.oneLevelRefs {
		newName := RenameOneLevelRef(name)
		if id, exists := s.refs[newName]; exists && id != s.refs[name] {
			return fmt.Errorf("%s would be imported as %s, which has another value in the source: rename or delete one of them", name, newName)
		}
		s.refs[newName] = s.refs[name]
		delete(s.refs, name)
	}
	return nil
}

// addRef parses a line of the form "<ID> <name>". It skips stashRef, and the refs of queue entries that a mirror of packlog has.
func (s *Source) addRef(line string) error {
	value, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
	id, err := s.format.ParseID(value)
	if err == nil && name != stashRef && !strings.HasPrefix(name, repostate.QueueRefPrefix) {
		s.refs[name] = id
	}
	return err
}
