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

// FindMergeBases returns the common ancestors of ours and theirs that are not ancestors of another,
// in the order of "git merge-base --all". Only that order depends on commit times.
func (w *Walker) FindMergeBases(ctx context.Context, ours CommitChain, theirs object.ID) ([]object.ID, error) {
	search := w.newMergeBaseSearch()
	if err := search.markCommits(ctx, w.getNodes(ours.ListStoredIDs()...), w.getNodes(theirs)); err != nil {
		return nil, err
	}
	bases, err := w.removeAncestors(ctx, search.listCommits(fromOurs|fromTheirs))
	if err != nil || len(bases) < 2 {
		return bases, err
	}
	return bases, w.sortMergeBases(ctx, bases, ours, theirs)
}

// ListUnmergedCommits returns the commits that theirs reach and ours does not. With wrong commit times it may return more.
func (w *Walker) ListUnmergedCommits(ctx context.Context, ours object.ID, theirs []object.ID) ([]object.ID, error) {
	search := w.newMergeBaseSearch()
	err := search.markCommits(ctx, w.getNodes(ours), w.getNodes(theirs...))
	return search.listCommits(fromTheirs), err
}

func (w *Walker) getNodes(ids ...object.ID) []*Commit {
	nodes := make([]*Commit, len(ids))
	for index, id := range ids {
		nodes[index] = w.graph.getOrAddNode(id)
	}
	return nodes
}

type mergeBaseSearch struct {
	walker *Walker
	queue  commitQueue
	flags  map[*Commit]reachFlags
	// arrivalNumbers says when each commit in queue was added to it, counting from 1.
	arrivalNumbers map[*Commit]int
	arrivalCount   int
	// candidates holds the commits that were visited as common ancestors, in that order.
	candidates []*Commit
	// pendingCount is the number of commits in queue that lack fromCommonAncestor.
	pendingCount int
}

func (w *Walker) newMergeBaseSearch() *mergeBaseSearch {
	return &mergeBaseSearch{walker: w, queue: commitQueue{compare: compareByGeneration}, flags: map[*Commit]reachFlags{}, arrivalNumbers: map[*Commit]int{}}
}

// markCommits sets the flags of the history of both sides, down to their common ancestors.
func (s *mergeBaseSearch) markCommits(ctx context.Context, ours, theirs []*Commit) error {
	if err := s.addFlags(ctx, ours, fromOurs); err != nil {
		return err
	}
	err := s.addFlags(ctx, theirs, fromTheirs)
	for err == nil && s.pendingCount > 0 {
		err = s.visitNextCommit(ctx)
	}
	return err
}

func (s *mergeBaseSearch) visitNextCommit(ctx context.Context) error {
	commit := s.queue.popCommit()
	delete(s.arrivalNumbers, commit)
	flags := s.flags[commit]
	if flags&fromCommonAncestor == 0 {
		s.pendingCount--
	}
	if flags == fromOurs|fromTheirs {
		s.candidates = append(s.candidates, commit)
		flags |= fromCommonAncestor
	}
	return s.addFlags(ctx, commit.parents, flags)
}

// addFlags queues each commit that gains a flag, also one that was visited too early.
func (s *mergeBaseSearch) addFlags(ctx context.Context, commits []*Commit, flags reachFlags) error {
	for _, commit := range commits {
		if err := s.walker.graph.readNode(ctx, commit); err != nil {
			return err
		}
		if s.flags[commit]&flags == flags {
			continue
		}
		if s.arrivalNumbers[commit] == 0 {
			s.arrivalCount++
			s.arrivalNumbers[commit] = s.arrivalCount
			s.queue.pushCommit(commit)
		} else if s.flags[commit]&fromCommonAncestor == 0 {
			s.pendingCount--
		}
		s.flags[commit] |= flags
		if s.flags[commit]&fromCommonAncestor == 0 {
			s.pendingCount++
		}
	}
	return nil
}

func (s *mergeBaseSearch) listCommits(expectedFlags reachFlags) (ids []object.ID) {
	for commit, flags := range s.flags {
		if flags == expectedFlags {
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
