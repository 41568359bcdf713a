package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// freshness orders the states that a view may hold by the cost of obtaining them.
type freshness uint8

const (
	// cached is a state of any age.
	cached freshness = iota
	// recent is a state that was the newest moments before the push arrived.
	recent
	// fresh is a state that holds every slot from before the push arrived.
	fresh
)

// view is the state against which a push is validated. A state of any age can
// accept a push, because the log judges it again. Only a fresh one can reject it.
type view struct {
	repo *repository.Repository
	// refName is the first ref that the push updates.
	refName   string
	state     *repostate.State
	objects   *objectReader
	freshness freshness
	startedAt time.Time

	// recentLoaded is closed once recentState and recentErr are set.
	recentLoaded chan struct{}
	recentState  *repostate.State
	recentErr    error
}

// startView starts with the cached state. It loads a recent one in the
// background, and then the pack indexes if request has a pack.
func startView(ctx context.Context, repo *repository.Repository, request Request) *view {
	v := &view{repo: repo, startedAt: time.Now(), recentLoaded: make(chan struct{})}
	if len(request.Updates) > 0 {
		v.refName = request.Updates[0].Name
	}
	v.setState(repo.Log.GetCachedState(), cached)
	cachedState, objects := v.state, v.objects
	go func() {
		defer close(v.recentLoaded)
		if v.recentState, v.recentErr = repo.Log.GetRecentState(ctx); v.recentErr == nil && request.Pack != nil {
			if v.recentState != cachedState {
				objects = newObjectReader(repo, v.recentState, v.refName)
			}
			objects.readAhead(ctx, nil)
		}
	}()
	return v
}

func (v *view) setState(state *repostate.State, level freshness) {
	if v.freshness = level; state != v.state {
		v.state, v.objects = state, newObjectReader(v.repo, state, v.refName)
	}
}

// runCheck calls check, and calls it again on each fresher state while it returns a *rejectionError.
func (v *view) runCheck(ctx context.Context, check func() error) error {
	if v.state.Slot == 0 && v.freshness == cached {
		state, err := v.repo.Log.GetAnyState(ctx)
		if err != nil {
			return err
		}
		v.setState(state, cached)
	}
	checkErr := check()
	for v.freshness != fresh && isRejection(checkErr) {
		checkedSlot := v.state.Slot
		if err := v.advanceFreshness(ctx); err != nil {
			return err
		}
		if v.state.Slot != checkedSlot {
			checkErr = check()
		}
	}
	return checkErr
}

// advanceFreshness moves the view to the next level of freshness.
func (v *view) advanceFreshness(ctx context.Context) error {
	if v.freshness == cached {
		if <-v.recentLoaded; v.recentErr != nil {
			return v.recentErr
		}
		// GetAnyState may have returned a newer state, and a view never moves back.
		if v.freshness = recent; v.recentState.Slot > v.state.Slot {
			v.setState(v.recentState, recent)
		}
		return nil
	}
	state, err := v.repo.Log.GetStateSince(ctx, v.startedAt)
	if err == nil {
		v.setState(state, fresh)
	}
	return err
}

func isRejection(err error) bool {
	_, found := errors.AsType[*rejectionError](err)
	return found
}
