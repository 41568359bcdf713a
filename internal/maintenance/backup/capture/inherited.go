package capture

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/process/parallel"
)

// copyInheritedFiles meets those of requirements that ask for hasOwnCopies, in the captured state
// of entry. It reads no slot of the source, so it also completes a repository whose log is damaged.
func (a *attempt) copyInheritedFiles(ctx context.Context, entry archive.Entry, requirements []requirement) (archive.Entry, error) {
	var missingPins []sourcePin
	for _, required := range requirements {
		if required.Condition == hasOwnCopies {
			missingPins = append(missingPins, sourcePin{required.Dependent, required.Number, required.KeepsLFSPrefixes})
		}
	}
	if len(missingPins) == 0 {
		return entry, nil
	}
	c, err := a.openCopier(ctx, entry)
	if err != nil {
		return entry, err
	}
	c.files.missingPins = missingPins
	if _, err := c.readLFSObjectSizes(ctx); err != nil {
		return entry, err
	} else if c.replay.Slot != entry.Slot { // The backup has lost that state.
		return c.captureHead(ctx)
	}
	isComplete, err := c.files.copyFiles(ctx, c.replay.State)
	for err == nil && !isComplete { // The copy of an owner reveals its attachments, which the source may have lost too.
		if err = c.copyFromParent(ctx); err == nil {
			isComplete, err = c.files.copyFiles(ctx, c.replay.State)
		}
	}
	if err != nil {
		return entry, err
	}
	updated, err := c.writeEntry(ctx)
	updated.Problem = cmp.Or(entry.Problem, updated.Problem)
	return updated, err
}

// copyFromParent takes the files that the source no longer has from the manifests of the ancestors in the preceding snapshot.
func (c *copier) copyFromParent(ctx context.Context) error {
	if c.parentIndex == nil {
		return nil
	}
	repo := archive.Repository{Entry: c.entry, Manifest: c.manifest, State: c.replay.State}
	blobs, err := c.backup.NewLocator(c.parentIndex).LocateFiles(ctx, repo, slices.Collect(maps.Keys(c.files.losses)))
	if err != nil && !transfer.IsLost(err) {
		return err
	}
	return parallel.ForEach(ctx, transfer.NewRequestPool(), slices.Collect(maps.Keys(blobs)), func(ctx context.Context, key string) error {
		object := transfer.Object{Key: key, Hash: blobs[key].Hash}
		upload := func(content *io.SectionReader) error { return c.files.uploadObject(ctx, object, content) }
		return c.files.recordLoss(object, c.CopyObject(ctx, c.backup.Store, blobs[key], upload))
	})
}
