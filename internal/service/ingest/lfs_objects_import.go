package ingest

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
)

// checkImport judges the pointers of all packs of an import before its refs are set, after which a repetition would see no new commit.
// A later pack may have put an earlier pointer under filter=lfs, and only the refs tell whether another server has the objects.
func (c lfsObjectCheck) checkImport(ctx context.Context) error {
	if err := c.collectMissingPointers(ctx, c.basis.selectNewObjects); err != nil || len(c.request.Updates) == 0 {
		return err
	}
	pointers := c.request.ImportedPointers
	if maps.DeleteFunc(pointers, func(_ object.ID, pointer missingPointer) bool { return pointer.isStored(c.basis.state) }); len(pointers) == 0 {
		return nil
	}
	tips, _, err := c.listLocalTipsAndCommits(ctx)
	if len(tips) == 0 {
		return err
	}
	if err = c.markFilteredPointers(ctx, pointers, tips, true); err == nil {
		c.request.OnMissingLFSObjects(pointers.listFilteredOIDs())
	}
	return err
}

func (c lfsObjectCheck) collectMissingPointers(ctx context.Context, selectNewObjects func(context.Context, []object.ID) ([]object.ID, error)) error {
	pointers, err := c.findMissingPointers(ctx, selectNewObjects)
	if len(pointers) == 0 {
		return err
	}
	if isAllowed, err := c.allowsMissingLFSObjects(ctx); isAllowed || err != nil {
		return err
	}
	if len(c.graph.gitattributes) > 0 {
		err = c.markFilteredPointers(ctx, pointers, slices.SortedFunc(maps.Keys(c.graph.parents), object.ID.Compare), false)
	}
	for id, pointer := range pointers {
		if err == nil && !c.request.ImportedPointers[id].isFiltered { // The batches of a resumed import may repeat a blob.
			c.request.ImportedPointers[id] = pointer
		}
	}
	return err
}

// CollectMissingPointers adds to request.ImportedPointers what the push of request.Pack did, whose objects repo now has. It stores nothing.
func (s *Service) CollectMissingPointers(ctx context.Context, repo *repository.Repository, request Request) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := s.newTransaction(ctx, repo, request)
	defer t.reservation.Release()
	defer t.closePacks()
	if ctx, err = t.indexer.admitAndIndex(ctx); err != nil {
		return err
	}
	return lfsObjectCheck{t.pendingPush}.collectMissingPointers(ctx, func(_ context.Context, ids []object.ID) ([]object.ID, error) { return ids, nil })
}
