package uploadpack

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// maxStateAge bounds how long an instance that lists no refs still serves the
// objects of a deleted repository.
const maxStateAge = 10 * time.Second

// requireRepository passes on the results of a sync, and fails if the repository does not exist.
func requireRepository(state *repostate.State, err error) (*repostate.State, error) {
	switch {
	case err != nil || state.Exists():
		return state, err
	case state.Status == repostate.Redirected:
		return nil, &renamedError{target: state.RenameTarget}
	}
	return nil, ErrRepositoryNotFound
}

// loadState returns a recent state if that shows the repository with its final
// object format, and fresh state otherwise.
func loadState(ctx context.Context, log *repolog.Log) (state *repostate.State, isFresh bool, err error) {
	if !log.GetCachedState().AcceptsAnyFormat() {
		if state, err = log.GetStateSince(ctx, time.Now().Add(-maxStateAge)); err != nil || !state.AcceptsAnyFormat() {
			return state, false, err
		}
	}
	state, err = requireRepository(log.Sync(ctx))
	return state, true, err
}

func newFormatError(server, client object.Format) error {
	return newRequestError("mismatched object format: the repository uses %s and the client %s", server, client)
}

// view is the state from which one fetch is served. It starts from cached
// state and moves to fresh state when that is not enough.
type view struct {
	repo    *repository.Repository
	format  object.Format
	state   *repostate.State
	isFresh bool
	objects *odb.Snapshot
	walker  *revwalk.Walker
}

// openView starts on recent state. If the caller will refresh the view anyway,
// it starts on cached state of any age, whose packs then load during the sync.
func openView(ctx context.Context, repo *repository.Repository, format object.Format, willRefresh bool) (*view, error) {
	view, state := &view{repo: repo, format: format}, repo.Log.GetCachedState()
	if !willRefresh || state.AcceptsAnyFormat() {
		var err error
		if state, view.isFresh, err = loadState(ctx, repo.Log); err != nil {
			return nil, err
		}
	}
	view.setState(ctx, state)
	if state.Format != format {
		return view, view.refreshState(ctx)
	}
	return view, nil
}

func (v *view) setState(ctx context.Context, state *repostate.State) {
	v.state = state
	v.objects = v.repo.OpenObjects(state)
	v.objects.ReadAheadCommit(ctx, state.GetHeadID())
	v.walker = revwalk.NewWalker(v.objects)
}

// refreshState moves to fresh state, and fails unless that has the client's format.
func (v *view) refreshState(ctx context.Context) error {
	if !v.isFresh {
		state, err := requireRepository(v.repo.Log.Sync(ctx))
		if err != nil {
			return err
		}
		if v.isFresh = true; state.Slot != v.state.Slot {
			v.setState(ctx, state)
		}
	}
	if v.state.Format != v.format {
		return newFormatError(v.state.Format, v.format)
	}
	return nil
}

// lookUpFresh is Snapshot.Lookup, except that only fresh state can report an object as absent.
func (v *view) lookUpFresh(ctx context.Context, ids []object.ID) ([]odb.Info, error) {
	infos, err := v.objects.Lookup(ctx, ids)
	if err != nil || v.isFresh || !slices.ContainsFunc(infos, odb.Info.IsAbsent) {
		return infos, err
	}
	if err := v.refreshState(ctx); err != nil {
		return nil, err
	}
	return v.objects.Lookup(ctx, ids)
}

func (v *view) keepPresentObjects(ctx context.Context, ids []object.ID) (present []object.ID, err error) {
	infos, err := v.objects.Lookup(ctx, ids)
	for i, info := range infos {
		if !info.IsAbsent() {
			present = append(present, ids[i])
		}
	}
	return present, err
}
