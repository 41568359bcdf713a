package pathindex

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

// The limits bound the time and memory of Build. The commits beyond them are not indexed.
const (
	commitsPerGroup      = 512
	concurrentGroupCount = 4
	maxChangesPerGroup   = 16 * MaxPathsPerCommit
	maxChangesPerObject  = 16
	maxPathCount         = 1 << 20
	// Build reads minReadBytes of trees, readBytesPerObject more for each object of the pack, and readBytesPerTreeByte times the size of its trees.
	// A tree is read once for each commit and path at which it differs, so the size of the pack alone does not bound that.
	minReadBytes         = 64 << 20
	readBytesPerObject   = 16 << 10
	readBytesPerTreeByte = 8
)

// Commit is an input of Build.
type Commit struct {
	ID       object.ID
	Position uint32
	// FirstParent is a storedpack.Reference.
	FirstParent uint32
	Tree        object.ID
	// ParentTrees has one or two members.
	ParentTrees []object.ID
}

// Build returns the index of commits, which are in the first pack of reader, in ascending order. It is nil if it would cover none.
// treeBytes is the inflated size of the trees of that pack.
func Build(ctx context.Context, reader *packreader.Reader, known *KnownChanges, commits []Commit, treeBytes int64) ([]byte, error) {
	objectCount := reader.Packs.GetStart(1)
	output, remainingCount := encoder{postings: map[pathKey]postingList{}}, maxChangesPerObject*int(objectCount)
	remainingBytes := minReadBytes + readBytesPerObject*int64(objectCount) + readBytesPerTreeByte*treeBytes
	for batch := range slices.Chunk(commits, concurrentGroupCount*commitsPerGroup) {
		var group errgroup.Group
		comparisons := make([]comparison, len(batch))
		for first := 0; first < len(batch); first += commitsPerGroup {
			end := min(first+commitsPerGroup, len(batch))
			group.Go(panicguard.Wrap(func() error {
				return compareCommits(ctx, reader, known, batch[first:end], comparisons[first:end], remainingBytes)
			}))
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for index, commit := range batch {
			var parentEnd uint32
			if commit.FirstParent < objectCount {
				parentEnd = commit.FirstParent + 1
			}
			remainingBytes -= comparisons[index].readBytes
			if remainingCount -= len(comparisons[index].changes); len(comparisons[index].pending) == 0 {
				output.addCommit(commit.Position, parentEnd, comparisons[index].changes)
			}
		}
		if remainingCount < 0 || remainingBytes < 0 || len(output.postings) > min(maxPathCount, 2*int(objectCount)) {
			break
		}
	}
	return output.encodeSection(), nil
}

// compareCommits sets comparisons. That of a commit which cannot be indexed keeps pending directories.
func compareCommits(ctx context.Context, reader *packreader.Reader, known *KnownChanges, commits []Commit, comparisons []comparison, remainingBytes int64) error {
	for index, commit := range commits {
		if changes, isKnown := known.listChanges(commit.ID); isKnown {
			comparisons[index].changes = changes
			continue
		}
		root := changedDirectory{own: commit.Tree, firstParent: commit.ParentTrees[0], secondParent: commit.ParentTrees[len(commit.ParentTrees)-1]}
		comparisons[index] = comparison{reader: reader, remainingGroupBytes: &remainingBytes, isMerge: len(commit.ParentTrees) > 1, pending: []changedDirectory{root}}
	}
	changeCount := 0
	return reader.Blocks.RunBatch(ctx, len(commits), func(access *blockcache.Access, index int) error {
		if changeCount > maxChangesPerGroup {
			return nil
		}
		current := &comparisons[index]
		changeCount -= len(current.changes)
		err := current.comparePending(access)
		if changeCount += len(current.changes); errors.Is(err, errNotIndexable) {
			return nil
		}
		return err
	})
}
