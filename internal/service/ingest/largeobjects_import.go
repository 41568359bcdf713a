package ingest

import (
	"cmp"
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListMissingLargeObjects returns what request.OnMissingLargeObjects received when request.Pack, whose
// objects repo now has, was pushed without ref updates. It stores nothing.
func (s *Service) ListMissingLargeObjects(ctx context.Context, repo *repository.Repository, request Request) (oids []string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := s.newTransaction(ctx, repo, request)
	defer t.reservation.Release()
	defer t.closePacks()
	if ctx, err = t.indexer.admitAndIndex(ctx); err != nil {
		return nil, err
	}
	return largeObjectCheck{t.pendingPush}.listMissingLargeObjects(ctx, func(_ context.Context, ids []object.ID) ([]object.ID, error) { return ids, nil })
}

// HasLFSServerURL reports whether the .lfsconfig file of a commit that one of updates names sets a URL. state must follow those updates.
func (s *Service) HasLFSServerURL(ctx context.Context, repo *repository.Repository, state *repostate.State, updates []repostate.RefUpdate) (bool, error) {
	push := &pendingPush{options: &s.options, repo: repo, request: Request{Format: state.Format}, basis: &validationBasis{repo: repo}}
	push.basis.setState(state)
	defer push.basis.objects.Close()
	var tips []object.ID
	for _, update := range updates {
		if !update.New.IsZero() {
			tips = append(tips, cmp.Or(update.Peeled, update.New))
		}
	}
	tips = object.SortIDs(tips)
	infos, err := push.basis.objects.Lookup(ctx, tips)
	if err != nil {
		return false, err
	}
	var commits []object.ID
	for index, info := range infos {
		if info.Type == object.TypeCommit {
			commits = append(commits, tips[index])
		}
	}
	return largeObjectCheck{push}.hasLFSServerURL(ctx, commits)
}
