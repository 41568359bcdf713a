package trailer

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/pathindex"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// MinPathIndexCommits is the least number of commits that get a changed-path index. A reader compares fewer in one batch.
const MinPathIndexCommits = 32

// addPathIndex covers the commits with one or two parents. A merged pack mostly holds short branches that
// are soon merged again, so there it covers only the longest first-parent chain. A push gets no index.
func (b *graphBuilder) addPathIndex(ctx context.Context, commits []packlist.Location, input *GraphInput) error {
	if input.IsMerge {
		commits = b.findLongestChain(commits)
	}
	if len(commits) < MinPathIndexCommits || input.UsesOnlyMemory {
		return nil
	}
	if !input.IsMerge || input.Objects == nil {
		return b.buildPathIndex(ctx, b.reader, commits, &input.KnownPaths)
	}
	objects, err := input.Objects.OpenFreshView(ctx) // A merge sees only the newest packs.
	if err != nil {
		return err
	}
	err = objects.Retry(ctx, func() error {
		return b.buildPathIndex(ctx, objects.GetReader().PrependPack(b.stored), commits, &input.KnownPaths)
	})
	if odb.NeedsOtherPack(err) || errors.Is(err, odb.ErrDamaged) { // The merge does not depend on that pack.
		return nil
	}
	return err
}

func (b *graphBuilder) buildPathIndex(ctx context.Context, reader *packreader.Reader, commits []packlist.Location, known *pathindex.KnownChanges) error {
	indexed := make([]pathindex.Commit, len(commits))
	err := reader.Blocks.RunBatch(ctx, len(commits), func(access *blockcache.Access, index int) (err error) {
		parents := b.graph.Commits[commits[index]].Parents
		if len(parents) == 0 || len(parents) > 2 {
			return nil
		}
		trees := make([]object.ID, 1+len(parents))
		for treeIndex, reference := range append([]storedpack.Reference{commits[index]}, parents...) {
			if trees[treeIndex], err = b.readTreeID(reader, access, reference); err != nil || trees[treeIndex].IsZero() {
				return err
			}
		}
		indexed[index] = pathindex.Commit{ID: b.entries[commits[index]].ID, Position: commits[index], FirstParent: parents[0], Tree: trees[0], ParentTrees: trees[1:]}
		return nil
	})
	if err != nil {
		return err
	}
	var treeBytes int64
	for _, entry := range b.entries {
		if entry.Type == object.TypeTree {
			treeBytes += entry.Size
		}
	}
	indexed = slices.DeleteFunc(indexed, func(commit pathindex.Commit) bool { return commit.ParentTrees == nil })
	b.graph.PathIndex, err = pathindex.Build(ctx, reader, known, indexed, treeBytes)
	return err
}

// readTreeID returns the zero ID if no pack has the commit.
func (b *graphBuilder) readTreeID(reader *packreader.Reader, access *blockcache.Access, commit storedpack.Reference) (_ object.ID, err error) {
	if record := b.graph.Commits[commit]; record != nil && !b.isExternal(record.Tree) {
		return b.entries[record.Tree].ID, nil
	}
	at := commit
	if b.isExternal(commit) {
		if at, err = reader.Locator.Locate(access, &b.graph.Externals[int(commit)-len(b.entries)], &storedpack.Row{}); at == packlist.NoLocation {
			return object.ID{}, err
		}
	}
	parsed, err := reader.Commits.Parse(access, at)
	return parsed.Tree, err
}

// findLongestChain returns, in ascending order, the longest sequence of commits in which each is the first parent of the one before.
func (b *graphBuilder) findLongestChain(commits []packlist.Location) (chain []packlist.Location) {
	lengths, tip := make(map[uint32]int, len(commits)), packlist.NoLocation
	for _, start := range commits {
		var unmeasured []uint32
		position := start
		for ; b.graph.Commits[position] != nil && lengths[position] == 0; position = b.getFirstParent(position) {
			unmeasured = append(unmeasured, position)
		}
		for index, descendant := range unmeasured {
			lengths[descendant] = lengths[position] + len(unmeasured) - index
		}
		if lengths[start] > lengths[tip] {
			tip = start
		}
	}
	for ; b.graph.Commits[tip] != nil; tip = b.getFirstParent(tip) {
		chain = append(chain, tip)
	}
	slices.Sort(chain)
	return chain
}

// getFirstParent returns NoLocation for a root commit.
func (b *graphBuilder) getFirstParent(position uint32) storedpack.Reference {
	if parents := b.graph.Commits[position].Parents; len(parents) > 0 {
		return parents[0]
	}
	return packlist.NoLocation
}
