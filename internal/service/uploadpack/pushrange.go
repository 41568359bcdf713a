package uploadpack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// In a busy repository, a fetch of a few recent pushes reads only their uploads: see journal/upload-index.md.

// pushQuery is the arguments of Repository.FindPushRange. Without haves, it finds nothing.
type pushQuery struct {
	wants, haves []object.ID
	needsBlobs   bool
}

// newPushQuery returns the zero value if request needs more than the commits between haves and its wants.
func newPushQuery(request *fetchRequest, haves []object.ID) pushQuery {
	if request.waitsForDone || request.limitsHistory() && (request.limit.Depth != 1 || request.limit.IsRelative) {
		return pushQuery{}
	}
	return pushQuery{wants: request.wants, haves: haves, needsBlobs: !request.hasFilter}
}

func (s *source) findPushRange(state *repostate.State) *repository.PushRange {
	return s.repo.FindPushRange(state, s.pushQuery.wants, s.pushQuery.haves)
}

// awaitWantedPushes moves the cursor to fresh state if the wants may be pushes that its state lacks. On
// that state, their search would read the table of every pack.
func (s *source) awaitWantedPushes(ctx context.Context) error {
	if len(s.pushQuery.haves) == 0 || !s.repo.MayBeRecentPushes(s.cursor.State, s.pushQuery.wants) || s.findPushRange(s.cursor.State) != nil {
		return nil
	}
	err := s.cursor.Advance(ctx, repolog.Fresh)
	if err == nil && s.findPushRange(s.cursor.State) == nil {
		s.repo.Log.RecentPushes.ReportMiss(s.cursor.State)
	}
	return err
}

// selectHaves returns those of haves that are worth a lookup, and makes the source search the packs that suit them.
// A client that gets a few recent pushes gains nothing from its older commits, each of which might cost a search of all packs.
func (f *fetch) selectHaves(ctx context.Context, haves []object.ID) ([]object.ID, error) {
	isFirstRound := f.receivedHaveCount == 0
	if f.receivedHaveCount += len(haves); len(haves) == 0 {
		return nil, nil
	}
	if isFirstRound && f.pushQuery.haves == nil { // A stateful client of protocol v0 sends them after the wants have been resolved.
		if f.pushQuery = newPushQuery(f.request, haves); f.findPushRange(f.state) != nil {
			f.setState(ctx, f.state)
		}
	}
	if isFirstRound && f.pushRange != nil {
		if err := f.confirmPushRange(ctx); err != nil {
			return nil, err
		}
	}
	if f.pushRange == nil {
		if err := f.reserveUnlessInRange(ctx); err != nil {
			return nil, err
		}
		f.pushQuery = pushQuery{}
		f.preferHistory(ctx)
		return f.selectOldBases(ctx, haves)
	}
	return slices.DeleteFunc(slices.Clone(haves), func(id object.ID) bool { return !slices.Contains(f.pushRange.Haves, id) }), nil
}

// confirmPushRange leaves the uploads unless they hold the missing commits, and those build on the client's.
func (f *fetch) confirmPushRange(ctx context.Context) error {
	infos, err := f.objects.Lookup(ctx, f.pushRange.Haves)
	query, isConfirmed := revwalk.Query{Wants: f.query.Wants, ClientShallow: f.query.ClientShallow, ShallowUpdate: f.query.ShallowUpdate}, false
	for index, info := range infos {
		if info.Type == object.TypeCommit {
			query.Haves = append(query.Haves, f.pushRange.Haves[index])
		}
	}
	if err == nil && len(query.Haves) > 0 {
		isConfirmed, err = f.walker.IsRangeWithin(ctx, query, f.pushRange.MayHold)
	}
	if err != nil || !isConfirmed { // The other packs may not have the same damage.
		f.pushQuery, f.prefersHead = pushQuery{}, false
		f.setState(ctx, f.state)
		f.objects.ReadAhead(ctx, f.state.GetHeadID())
	}
	return context.Cause(ctx)
}
