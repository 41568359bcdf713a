package browse

import (
	"context"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/patch"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// patchPageSize is the number of changed files whose contents are loaded at once.
const patchPageSize = 512

// FindMergeBase returns the common ancestor that "git diff A...B" compares with: the newest of the best ones.
func (r *Reader) FindMergeBase(ctx context.Context, first, second object.ID) (*Commit, error) {
	ids, err := revwalk.RunWithinBudget(ctx, r.reserveIfLarge, func(ctx context.Context) ([]object.ID, error) {
		return revwalk.NewWalker(r.objects).FindMergeBases(ctx, revwalk.CommitChain{Base: first}, second)
	})
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("merge base of %s and %s %w: the histories are unrelated", first, second, ErrNotFound)
	}
	return r.readCommit(ctx, ids[0])
}

// WritePatch writes the changes from oldTree to newTree as a patch.
func (r *Reader) WritePatch(ctx context.Context, output io.Writer, oldTree, newTree object.ID) error {
	writer := patch.Writer{
		Output: output, Format: r.objects.GetFormat(),
		OpenBlob: func(id object.ID) (int64, io.ReadCloser, error) { return r.OpenBlob(ctx, id) },
	}
	for lastPath := ""; ; {
		changes, err := r.ListChanges(ctx, oldTree, newTree, lastPath, patchPageSize)
		if err != nil {
			return err
		}
		blobs := listBlobs(changes)
		if err := r.reserveForComparisons(ctx, blobs); err != nil {
			return err
		}
		if err := r.objects.Prefetch(ctx, blobs); err != nil {
			return err
		}
		for _, change := range changes {
			before, after := patch.Version{Mode: change.OldMode, ID: change.OldID}, patch.Version{Mode: change.NewMode, ID: change.NewID}
			if err := writer.WriteChange(change.Path, before, after); err != nil {
				return err
			}
			lastPath = change.Path
		}
		if len(changes) < patchPageSize {
			return nil
		}
	}
}

func listBlobs(changes []revwalk.Change) (ids []object.ID) {
	for _, change := range changes {
		if change.OldMode.GetType() == object.TypeBlob {
			ids = append(ids, change.OldID)
		}
		if change.NewMode.GetType() == object.TypeBlob {
			ids = append(ids, change.NewID)
		}
	}
	return ids
}
