// Package revwalk walks a repository's object graph: it tests ancestry, lists
// history, compares trees, and selects the objects of a fetch.
//
// A store read costs tens of milliseconds, so every walk requests the objects
// of a whole breadth-first level at once.
package revwalk

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

const (
	// ancestorReadAheadRatio is the number of ancestors that are read ahead for each commit that a walk has used.
	ancestorReadAheadRatio = 4
	// minAncestorBudget and maxAncestorBudget bound the limit on the ancestors of all commits of one batch.
	minAncestorBudget = 1 << 10
	maxAncestorBudget = 1 << 16
)

// Commit is a node of the commit graph. A Walker returns one pointer per ID.
type Commit struct {
	ID object.ID
	odb.Commit
}

// hasGeneration reports whether the commit came from a commit graph that knows all its ancestors.
func (c *Commit) hasGeneration() bool { return c.Generation != 0 }

// Walker runs walks over one snapshot. It keeps every commit that it has read,
// so it should live for one request. It is not safe for concurrent use.
type Walker struct {
	objects *odb.Snapshot
	commits map[object.ID]*Commit
	// frontier holds the unread parents of commits without a generation number.
	// Each may cost a store read, so the first one that is needed loads them all.
	frontier idSet
	// readCount is the number of commits that walks have read one by one.
	readCount int
}

// NewWalker returns a Walker of objects.
func NewWalker(objects *odb.Snapshot) *Walker {
	return &Walker{objects: objects, commits: map[object.ID]*Commit{}, frontier: idSet{}}
}

func (w *Walker) readCommit(ctx context.Context, id object.ID) (*Commit, error) {
	w.readCount++
	if commit := w.commits[id]; commit != nil {
		return commit, nil
	}
	batch := []object.ID{id}
	if w.frontier[id] {
		batch = slices.Collect(maps.Keys(w.frontier))
	}
	err := w.loadCommits(ctx, batch)
	return w.commits[id], err
}

// readCommits reads ids with overlapping store requests.
func (w *Walker) readCommits(ctx context.Context, ids []object.ID) ([]*Commit, error) {
	unread := slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return w.commits[id] != nil })
	if err := w.loadCommits(ctx, unread); err != nil {
		return nil, err
	}
	commits := make([]*Commit, len(ids))
	for i, id := range ids {
		commits[i] = w.commits[id]
	}
	return commits, nil
}

// PreloadCommits reads the commits ids into the Walker's memory.
func (w *Walker) PreloadCommits(ctx context.Context, ids []object.ID) error {
	_, err := w.readCommits(ctx, ids)
	return err
}

func (w *Walker) loadCommits(ctx context.Context, ids []object.ID) error {
	if err := ctx.Err(); err != nil || len(ids) == 0 {
		return err
	}
	budget := min(max(ancestorReadAheadRatio*w.readCount-len(w.commits), minAncestorBudget), maxAncestorBudget)
	ancestorCount := min(ancestorReadAheadRatio*max(w.readCount-1, 0), budget/len(ids))
	chains, err := w.objects.ReadCommits(ctx, ids, ancestorCount)
	if err != nil {
		return err
	}
	for i, id := range ids {
		w.addChain(id, chains[i])
	}
	return nil
}

// addChain records the commit id and its first-parent ancestors, which are the members of chain.
func (w *Walker) addChain(id object.ID, chain []odb.Commit) {
	for _, stored := range chain {
		if w.commits[id] != nil {
			return
		}
		commit := &Commit{ID: id, Commit: stored}
		w.commits[id] = commit
		delete(w.frontier, id)
		for _, parent := range slices.Backward(commit.Parents) {
			if id = parent; !commit.hasGeneration() && w.commits[parent] == nil {
				w.frontier[parent] = true
			}
		}
	}
}

// walkAction is a visitor's decision about one commit.
type walkAction int

const (
	visitParents walkAction = iota
	skipParents
	stopWalk
)

// walkBreadthFirst visits each commit that is reachable from tips once, at its
// smallest depth. The depth of a tip is 1.
func (w *Walker) walkBreadthFirst(ctx context.Context, tips []object.ID, visit func(commit *Commit, depth int) walkAction) error {
	if _, err := w.readCommits(ctx, tips); err != nil {
		return err
	}
	visited := map[*Commit]bool{}
	for depth, level := 1, tips; len(level) > 0; depth++ {
		var nextLevel []object.ID
		for _, id := range level {
			commit, err := w.readCommit(ctx, id)
			if err != nil {
				return err
			}
			if visited[commit] {
				continue
			}
			visited[commit] = true
			switch visit(commit, depth) {
			case visitParents:
				nextLevel = append(nextLevel, commit.Parents...)
			case stopWalk:
				return nil
			case skipParents:
			}
		}
		level = nextLevel
	}
	return nil
}

func getCommitIDs(commits []*Commit) []object.ID {
	ids := make([]object.ID, len(commits))
	for i, commit := range commits {
		ids[i] = commit.ID
	}
	return ids
}

func getTreeIDs(commits []*Commit) []object.ID {
	ids := make([]object.ID, len(commits))
	for i, commit := range commits {
		ids[i] = commit.Tree
	}
	return ids
}
