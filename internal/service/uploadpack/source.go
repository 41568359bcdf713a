package uploadpack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// advanceToRepository moves cursor to a Bounded state if that shows the repository
// with its final object format, and to a Fresh one otherwise.
func advanceToRepository(ctx context.Context, repo *repository.Repository, cursor *repolog.Cursor) error {
	if err := cursor.Advance(ctx, repolog.Bounded); err != nil || !cursor.State.AcceptsAnyFormat() {
		return err
	}
	if err := cursor.Advance(ctx, repolog.Fresh); err != nil {
		return err
	}
	return repo.CheckExistence(ctx, cursor.State)
}

func newFormatError(server, client object.Format) error {
	return newRequestError("mismatched object format: the repository uses %s and the client %s", server, client)
}

// source is the state from which one fetch is served. It starts from cached
// state and moves to fresh state when that is not enough.
type source struct {
	repo    *repository.Repository
	format  object.Format
	cursor  *repolog.Cursor
	state   *repostate.State
	objects *odb.View
	walker  *revwalk.Walker
	// prefersHead makes objects search the tree cache of the default branch first.
	prefersHead bool
	// expectsOldCommits outlasts discardReadData. It makes objects search the routing index for commits first.
	expectsOldCommits bool
	// pushRange, unless nil, is the result of pushQuery on state. objects then searches its uploads first.
	pushQuery pushQuery
	pushRange *repository.PushRange
	// isExistenceChecked means that the repository had its name during the request. A later rename does not end the fetch.
	isExistenceChecked bool
}

// openState starts on cached state of any age, whose packs then load during a sync.
// It moves to recent state, unless the caller will refresh the source anyway.
func (s *source) openState(ctx context.Context, request *fetchRequest, willRefresh bool) error {
	s.prefersHead = request.mayNeedOnlyHead(s.cursor.State.GetHeadID())
	s.setState(ctx, s.cursor.State)
	if !willRefresh || s.state.AcceptsAnyFormat() {
		if err := advanceToRepository(ctx, s.repo, s.cursor); err != nil {
			return err
		}
	}
	if s.cursor.State != s.state {
		s.prefersHead = request.mayNeedOnlyHead(s.cursor.State.GetHeadID())
		s.setState(ctx, s.cursor.State)
	}
	if s.state.Format != s.format {
		return s.refreshState(ctx)
	}
	return nil
}

func (s *source) setState(ctx context.Context, state *repostate.State) {
	if s.state, s.pushRange = state, s.findPushRange(state); s.pushRange != nil {
		s.objects = s.repo.OpenPushObjects(ctx, state, s.pushRange, s.pushQuery.needsBlobs)
		s.walker = revwalk.NewWalker(s.objects)
		return
	}
	if s.prefersHead {
		s.objects = s.repo.OpenHeadObjects(state)
	} else {
		s.objects = s.repo.OpenObjects(state)
	}
	s.repo.Tip.AwaitTip(ctx, state)
	s.objects.ReadAheadCommit(ctx, state.GetHeadID())
	s.walker = revwalk.NewWalker(s.objects)
}

func (s *source) usesLayers() bool { return s.objects.GetReader().Packs.HasLayers() }

// preferHistory makes the source search the packs with commit graphs and bitmaps first.
func (s *source) preferHistory(ctx context.Context) {
	if s.prefersHead = false; s.usesLayers() {
		s.setState(ctx, s.state)
		s.objects.ReadAhead(ctx, s.state.GetHeadID())
	}
}

// refreshState moves to fresh state, and fails unless that has the client's format.
func (s *source) refreshState(ctx context.Context) error {
	if err := s.cursor.Advance(ctx, repolog.Fresh); err != nil {
		return err
	}
	if !s.isExistenceChecked {
		if err := s.repo.CheckExistence(ctx, s.cursor.State); err != nil {
			return err
		}
		s.isExistenceChecked = true
	}
	if s.cursor.State.Slot > s.state.Slot {
		s.setState(ctx, s.cursor.State)
	}
	if s.state.Format != s.format {
		return newFormatError(s.state.Format, s.format)
	}
	return nil
}

// readRefs is Reader.ReadRefs. If that moves to a newer state, so does the source.
func (s *source) readRefs(ctx context.Context, read func(repostate.RefView)) error {
	var state *repostate.State
	err := s.repo.Log.ReadRefs(ctx, s.state, func(refs repostate.RefView) {
		state = refs.State
		read(refs)
	})
	if err == nil && state.Slot > s.state.Slot {
		s.setState(ctx, state)
	}
	return err
}

// lookUpFresh is View.LookupCommits, except that only fresh state can report an object as absent.
func (s *source) lookUpFresh(ctx context.Context, ids []object.ID) ([]odb.Info, error) {
	infos, err := s.objects.LookupCommits(ctx, ids)
	if err != nil || s.cursor.IsFresh() || !slices.ContainsFunc(infos, odb.Info.IsAbsent) {
		return infos, err
	}
	if err := s.refreshState(ctx); err != nil {
		return nil, err
	}
	return s.objects.LookupCommits(ctx, ids)
}

// lookUpInReadablePacks omits the packs that the request has found lost or damaged.
func (s *source) lookUpInReadablePacks(ctx context.Context, ids []object.ID) ([]odb.Info, error) {
	view, packs := *s.state, s.objects.GetReader().Packs
	view.Packs = slices.DeleteFunc(slices.Clone(packs.Live), func(live *repostate.Pack) bool { return slices.Contains(packs.UnreadableKeys, live.Key) })
	return s.repo.OpenObjects(&view).Lookup(ctx, ids)
}

func (s *source) keepPresentObjects(ctx context.Context, ids []object.ID) (present []object.ID, err error) {
	infos, err := s.objects.Lookup(ctx, ids)
	for i, info := range infos {
		if !info.IsAbsent() {
			present = append(present, ids[i])
		}
	}
	return present, err
}
