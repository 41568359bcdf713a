// Package revwalk walks a repository's object graph: it tests ancestry, lists
// history, compares trees, and selects the objects of a fetch.
//
// A store read costs tens of milliseconds, so every walk requests the objects
// of a whole breadth-first level at once.
package revwalk

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// Walker runs walks over one view. It keeps every commit that it has read,
// so it should live for one request. It is not safe for concurrent use.
type Walker struct {
	objects *odb.View
	graph   commitGraph
}

// NewWalker returns a Walker of objects.
func NewWalker(objects *odb.View) *Walker {
	return &Walker{objects: objects, graph: commitGraph{objects: objects, nodes: map[object.ID]*Commit{}}}
}

func (w *Walker) readCommit(ctx context.Context, id object.ID) (*Commit, error) {
	commit := w.graph.getOrAddNode(id)
	return commit, w.graph.readNode(ctx, commit)
}

// readCommits reads ids with overlapping store requests.
func (w *Walker) readCommits(ctx context.Context, ids []object.ID) ([]*Commit, error) {
	commits := make([]*Commit, len(ids))
	for index, id := range ids {
		commits[index] = w.graph.getOrAddNode(id)
	}
	return commits, w.graph.readNodes(ctx, commits, 0)
}

// PreloadCommits reads the commits ids into the Walker's memory.
func (w *Walker) PreloadCommits(ctx context.Context, ids []object.ID) error {
	_, err := w.readCommits(ctx, ids)
	return err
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
	level, err := w.readCommits(ctx, tips)
	if err != nil {
		return err
	}
	var isVisited commitTable[bool]
	var nextLevel []*Commit
	for depth := 1; len(level) > 0; depth++ {
		for _, commit := range level {
			if isVisited.get(commit) {
				continue
			}
			isVisited.set(commit, true)
			if err := w.graph.readNode(ctx, commit); err != nil {
				return err
			}
			switch visit(commit, depth) {
			case visitParents:
				nextLevel = append(nextLevel, commit.parents...)
			case stopWalk:
				return nil
			case skipParents:
			}
		}
		level, nextLevel = nextLevel, level[:0]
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
