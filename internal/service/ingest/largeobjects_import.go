package ingest

import (
	"context"
	"maps"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// An import sees its history in several packs, and a later one may put an earlier pointer under filter=lfs. So each pack
// reports all its missing pointers, and ListMissingLargeObjects judges them at the end.

func (c largeObjectCheck) reportMissingPointers(ctx context.Context, selectNewObjects func(context.Context, []object.ID) ([]object.ID, error)) error {
	pointers, err := c.findMissingPointers(ctx, selectNewObjects)
	if len(pointers) > 0 && len(c.graph.gitattributes) > 0 {
		err = c.markFilteredPointers(ctx, pointers, c.listReceivedCommits(), false)
	}
	if err == nil {
		c.request.OnMissingPointers(pointers)
	}
	return err
}

// ReportMissingPointers calls request.OnMissingPointers as the push of request.Pack did, whose objects repo now has. It stores nothing.
func (s *Service) ReportMissingPointers(ctx context.Context, repo *repository.Repository, request Request) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := s.newTransaction(ctx, repo, request)
	defer t.reservation.Release()
	defer t.closePacks()
	if ctx, err = t.indexer.admitAndIndex(ctx); err != nil {
		return err
	}
	return largeObjectCheck{t.pendingPush}.reportMissingPointers(ctx, func(_ context.Context, ids []object.ID) ([]object.ID, error) { return ids, nil })
}

// ListMissingLargeObjects returns the sorted OIDs of those of pointers that a checkout would fail to resolve after
// updates, which state must follow. After an error, the result may lack some, or include those of another server.
func (s *Service) ListMissingLargeObjects(ctx context.Context, repo *repository.Repository, state *repostate.State, updates []repostate.RefUpdate, pointers MissingPointers) ([]string, error) {
	if maps.DeleteFunc(pointers, func(_ object.ID, pointer missingPointer) bool { return pointer.isStored(state) }); len(pointers) == 0 {
		return nil, nil
	}
	push := &pendingPush{options: &s.options, repo: repo, request: Request{Format: state.Format}, basis: &validationBasis{repo: repo}}
	push.basis.setState(state)
	defer push.basis.objects.Close()
	tips := listCheckedOutTips(updates)
	infos, err := push.basis.objects.Lookup(ctx, tips)
	if err != nil {
		return pointers.listFilteredOIDs(), err
	}
	var commits []object.ID
	for index, info := range infos {
		if info.Type == object.TypeCommit {
			commits = append(commits, tips[index])
		}
	}
	hasURL, err := largeObjectCheck{push}.hasLFSServerURL(ctx, commits)
	if hasURL {
		return nil, nil
	} else if err == nil {
		err = largeObjectCheck{push}.markFilteredPointers(ctx, pointers, commits, true)
	}
	return pointers.listFilteredOIDs(), err
}
