package browse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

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

func (r *Reader) newPatchWriter(ctx context.Context, output io.Writer) *patch.Writer {
	return &patch.Writer{
		Output: output, Format: r.objects.GetFormat(),
		OpenBlob: func(id object.ID) (int64, io.ReadCloser, error) { return r.OpenBlob(ctx, id) },
	}
}

// WritePatch writes the changes of comparison as a patch.
func (r *Reader) WritePatch(ctx context.Context, output io.Writer, comparison Comparison) error {
	writer := r.newPatchWriter(ctx, output)
	if !comparison.DetectsRenames {
		return r.writePages(ctx, writer, func(ctx context.Context, after string, count int) ([]Change, error) {
			return r.ListChanges(ctx, comparison, after, count)
		})
	}
	changes, err := r.pairRenamesOnce(ctx, comparison)
	if errors.Is(err, errListExceedsMemory) {
		paged, err := r.detectRenamesInPages(ctx, comparison, "")
		if err != nil {
			return err
		}
		return r.writePages(ctx, writer, paged.listChanges)
	}
	if err == nil && len(changes) > patchPageSize {
		err = r.reserveForPatch(ctx, changes)
	}
	for first := 0; err == nil && first < len(changes); first += patchPageSize {
		err = r.writeChanges(ctx, writer, changes[first:min(first+patchPageSize, len(changes))])
	}
	return err
}

func (r *Reader) writePages(ctx context.Context, writer *patch.Writer, listChanges func(ctx context.Context, after string, count int) ([]Change, error)) error {
	for lastPath := ""; ; {
		changes, err := listChanges(ctx, lastPath, patchPageSize)
		if err == nil {
			err = r.writeChanges(ctx, writer, changes)
		}
		if err != nil || len(changes) < patchPageSize {
			return err
		}
		lastPath = changes[len(changes)-1].Path
	}
}

// reserveForPatch reserves the memory of all of changes at once, because a later wait would hold the list without a reservation.
func (r *Reader) reserveForPatch(ctx context.Context, changes []Change) error {
	if err := r.retainMemory(estimateListMemory(changes)); err != nil {
		return err
	}
	for page := range slices.Chunk(changes, 8*patchPageSize) {
		if err := r.reserveForComparisons(ctx, listBlobs(page)); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) writeChanges(ctx context.Context, writer *patch.Writer, changes []Change) error {
	err := r.prefetchBlobs(ctx, changes)
	for index := 0; err == nil && index < len(changes); index++ {
		change := changes[index]
		before, after := patch.Version{Mode: change.OldMode, ID: change.OldID}, patch.Version{Mode: change.NewMode, ID: change.NewID}
		if change.OldPath != "" {
			err = writer.WriteRename(change.OldPath, change.Path, before, after)
		} else {
			err = writer.WriteChange(change.Path, before, after)
		}
	}
	return err
}

func (r *Reader) prefetchBlobs(ctx context.Context, changes []Change) error {
	blobs := listBlobs(changes)
	if err := r.reserveForComparisons(ctx, blobs); err != nil {
		return err
	}
	return r.objects.Prefetch(ctx, blobs)
}

func listBlobs(changes []Change) (ids []object.ID) {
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
