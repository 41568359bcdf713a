// Package browse reads commits, trees and files by revision and path, for
// clients that have no clone.
package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxTagDepth bounds a chain of tags that point to tags.
const maxTagDepth = 1000

var (
	// ErrNotFound reports a revision or path that names nothing.
	ErrNotFound = errors.New("not found")
	// ErrInvalidRevision reports a revision that is ambiguous, or has an unsupported syntax.
	ErrInvalidRevision = errors.New("invalid revision")
	// ErrWrongType reports a revision or path that names another kind of object than the caller needs.
	ErrWrongType = errors.New("wrong object type")
)

// Reader reads one state of a repository.
type Reader struct {
	// ReserveMemory, if not nil, is called before the Reader loads objects that need byteCount of memory.
	ReserveMemory func(byteCount int64) error
	// OpenRecentTrees is Repository.OpenRecentTrees of the state. Only PreferRecentTrees needs it.
	OpenRecentTrees func() *odb.View

	log     *repolog.Log
	state   *repostate.State
	objects *odb.View
	// retainedBytes is the memory of results that outlive the step that made them. Each later reservation includes it.
	retainedBytes int64
	// largeReadMutex is held by a read of reserveForObjects that needs a reservation.
	largeReadMutex sync.Mutex
}

// NewReader returns a Reader of a state of log, whose objects are in objects.
func NewReader(log *repolog.Log, state *repostate.State, objects *odb.View) *Reader {
	return &Reader{log: log, state: state, objects: objects}
}

// PreferRecentTrees makes the following reads use the result of OpenRecentTrees. They should need no history.
func (r *Reader) PreferRecentTrees() { r.objects = cmp.Or(r.OpenRecentTrees(), r.objects) }

// GetFormat returns the repository's object format.
func (r *Reader) GetFormat() object.Format { return r.state.Format }

// Commit is a parsed commit with its ID.
type Commit struct {
	ID object.ID
	object.Commit
}

// ResolveCommit returns the commit that revision names, after it peels tags. A
// revision is "" or "HEAD", an object ID or its abbreviation, a full ref name, a branch or a
// tag, with any of git's suffixes "~N", "^N", "^{}" and "^{commit}".
// Unlike in git, a tag cannot shadow the branch of the same name.
func (r *Reader) ResolveCommit(ctx context.Context, revision string) (*Commit, error) {
	id, err := r.ResolveCommitID(ctx, revision)
	if err != nil {
		return nil, err
	}
	return r.readCommit(ctx, id)
}

// ResolveCommitID is ResolveCommit without the content. A branch always names a commit.
func (r *Reader) ResolveCommitID(ctx context.Context, revision string) (object.ID, error) {
	name, steps, err := parseRevision(revision)
	if err != nil {
		return object.ID{}, err
	}
	ref, err := r.resolveRevision(ctx, name)
	id := ref.ID
	if err == nil && !strings.HasPrefix(ref.Name, "refs/heads/") {
		id, err = r.peelToCommit(ctx, name, cmp.Or(ref.Peeled, ref.ID))
	}
	if err != nil || len(steps) == 0 {
		return id, err
	}
	return r.findAncestor(ctx, revision, id, steps)
}

func (r *Reader) peelToCommit(ctx context.Context, revision string, id object.ID) (object.ID, error) {
	for range maxTagDepth {
		infos, err := r.objects.Lookup(ctx, []object.ID{id})
		if err != nil {
			return object.ID{}, err
		}
		switch objectType := infos[0].Type; objectType {
		case object.TypeCommit:
			return id, nil
		case object.TypeTag:
			if id, err = r.readTagTarget(ctx, id); err != nil {
				return object.ID{}, err
			}
		case object.TypeTree, object.TypeBlob:
			return object.ID{}, fmt.Errorf("%w: revision %q is a %s, expected a commit", ErrWrongType, revision, objectType)
		default:
			return object.ID{}, fmt.Errorf("commit %s %w", id, ErrNotFound)
		}
	}
	return object.ID{}, fmt.Errorf("%w: revision %q has more than %d nested tags", ErrWrongType, revision, maxTagDepth)
}

// resolveRevision returns a Ref without a name for an object ID.
func (r *Reader) resolveRevision(ctx context.Context, revision string) (repostate.Ref, error) {
	if id, err := r.state.Format.ParseID(revision); err == nil && !id.IsZero() {
		return repostate.Ref{ID: id}, nil
	}
	names := ListRefNames(revision)
	if revision == "" || revision == "HEAD" || revision == "@" {
		revision, names = r.state.Head, []string{r.state.Head}
	}
	if ref, err := r.log.Refs.GetRef(ctx, r.state, names...); err != nil || !ref.ID.IsZero() {
		return ref, err
	}
	id, err := r.expandAbbreviation(ctx, revision)
	return repostate.Ref{ID: id}, err
}

func (r *Reader) readTagTarget(ctx context.Context, id object.ID) (object.ID, error) {
	var content []byte
	err := r.reserveForObjects(ctx, func(ctx context.Context) (err error) {
		_, content, err = r.objects.ReadObject(ctx, id)
		return err
	})
	if err != nil {
		return object.ID{}, err
	}
	tag, err := object.ParseTag(r.state.Format, content)
	return tag.Target, err
}

func (r *Reader) readCommit(ctx context.Context, id object.ID) (*Commit, error) {
	if err := r.reserveForCommits(ctx, []object.ID{id}); err != nil {
		return nil, err
	}
	_, content, err := r.objects.ReadObject(ctx, id)
	if err != nil {
		return nil, err
	}
	commit, err := parseCommitAsUTF8(r.state.Format, content)
	return &Commit{ID: id, Commit: commit}, err
}

// OpenBlob returns the size and the content of the blob id.
func (r *Reader) OpenBlob(ctx context.Context, id object.ID) (int64, io.ReadCloser, error) {
	info, content, err := r.objects.OpenObject(ctx, id)
	return info.Size, content, err
}

// ListRefNames returns the refs that revision can name, in the order of their precedence. The one that a write to revision would update comes first.
func ListRefNames(revision string) []string {
	return slices.Compact([]string{refname.Qualify(revision), "refs/heads/" + revision, "refs/tags/" + revision, "refs/" + revision})
}
