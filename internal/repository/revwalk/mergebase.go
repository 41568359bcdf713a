package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// reachFlags says from where a search for merge bases has reached a commit.
type reachFlags uint8

const (
	fromOurs reachFlags = 1 << iota
	fromTheirs
	fromCommonAncestor
)

// FindMergeBases returns, sorted by ID, the common ancestors of theirs and of
// any of ours that are not ancestors of another. The answer does not depend on commit times.
func (w *Walker) FindMergeBases(ctx context.Context, ours []object.ID, theirs object.ID) ([]object.ID, error) {
	search := &mergeBaseSearch{
		walker: w, queue: commitQueue{compare: compareByGeneration}, flags: map[*Commit]reachFlags{}, isQueued: map[*Commit]bool{},
	}
	if err := search.addFlags(ctx, ours, fromOurs); err != nil {
		return nil, err
	}
	err := search.addFlags(ctx, []object.ID{theirs}, fromTheirs)
	for err == nil && search.pendingCount > 0 {
		err = search.visitNextCommit(ctx)
	}
	if err != nil {
		return nil, err
	}
	return w.removeAncestors(ctx, search.listCandidates())
}

type mergeBaseSearch struct {
	walker   *Walker
	queue    commitQueue
	flags    map[*Commit]reachFlags
	isQueued map[*Commit]bool
	// pendingCount is the number of commits in queue that lack fromCommonAncestor.
	pendingCount int
}

func (s *mergeBaseSearch) visitNextCommit(ctx context.Context) error {
	commit := s.queue.popCommit()
	s.isQueued[commit] = false
	flags := s.flags[commit]
	if flags&fromCommonAncestor == 0 {
		s.pendingCount--
	}
	if flags == fromOurs|fromTheirs {
		flags |= fromCommonAncestor
	}
	return s.addFlags(ctx, commit.Parents, flags)
}

// addFlags queues each commit that gains a flag, also one that was visited too early.
func (s *mergeBaseSearch) addFlags(ctx context.Context, ids []object.ID, flags reachFlags) error {
	for _, id := range ids {
		commit, err := s.walker.readCommit(ctx, id)
		if err != nil {
			return err
		}
		if s.flags[commit]&flags == flags {
			continue
		}
		if !s.isQueued[commit] {
			s.queue.pushCommit(commit)
		} else if s.flags[commit]&fromCommonAncestor == 0 {
			s.pendingCount--
		}
		s.isQueued[commit], s.flags[commit] = true, s.flags[commit]|flags
		if s.flags[commit]&fromCommonAncestor == 0 {
			s.pendingCount++
		}
	}
	return nil
}

func (s *mergeBaseSearch) listCandidates() (ids []object.ID) {
	for commit, flags := range s.flags {
		if flags == fromOurs|fromTheirs {
			ids = append(ids, commit.ID)
		}
	}
	slices.SortFunc(ids, object.ID.Compare)
	return ids
}

// removeAncestors returns the members of ids that no other member reaches.
func (w *Walker) removeAncestors(ctx context.Context, ids []object.ID) (independent []object.ID, err error) {
	for index, id := range ids {
		isReached, err := w.IsAncestor(ctx, id, slices.Concat(ids[:index], ids[index+1:])...)
		if err != nil {
			return nil, err
		}
		if !isReached {
			independent = append(independent, id)
		}
	}
	return independent, nil
}
