package uploadpack

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// fetch is a request whose objects have been looked up, and its negotiation so far.
type fetch struct {
	*source
	session   *session
	request   *fetchRequest
	startedAt time.Time
	query     revwalk.Query
	// isCommon holds the haves that the repository has too, of any type.
	isCommon map[object.ID]bool
	// wasReady is the last result of isReady, for the first testedHaveCount haves.
	wasReady        bool
	testedHaveCount int
	// receivedHaveCount includes the haves that the repository lacks.
	receivedHaveCount int
	// hasOldWants means that the routing index has every want.
	hasOldWants bool
}

// openFetch resolves the wants and shallow commits of request. Any object of
// the repository may be wanted, so a ref may move after it was listed.
func (s *session) openFetch(ctx context.Context, request *fetchRequest, needsFreshState bool) (*fetch, error) {
	// The repository of a stateful session may have been deleted, renamed or purged since the advertisement.
	needsFreshState = needsFreshState || !s.isStateless
	opened, err := s.admitFetch(ctx, request, needsFreshState || request.includesTags)
	if err != nil {
		return nil, err
	}
	ctx = s.markSmallBulk(ctx, request)
	if err := opened.openState(ctx, request, needsFreshState); err != nil {
		return nil, err
	}
	fetch := &fetch{source: opened, session: s, request: request, startedAt: time.Now(), isCommon: map[object.ID]bool{}}
	fetch.query.Filter, fetch.query.IsThin, fetch.query.HasHistoryLimit = request.filter, request.isThin, request.limitsHistory()
	fetch.query.MayOmitShallow = request.mayOmitShallow()
	if len(request.wants) >= minRememberedWantCount && !fetch.isLazy(request.wants) {
		ctx = fetch.markBulkIfClone(ctx)
	}
	if request.includesTags {
		s.repo.Log.History.Checkpoints.PrefetchRefs(opened.state.ListUnloadedBlocks(repostate.NewPrefixRange(tagsPrefix)))
	}
	if head := opened.state.GetHeadID(); !request.isDepthOneFetchOf(head) && !opened.usesLayers() && opened.pushRange == nil {
		opened.objects.ReadAhead(ctx, head)
	}
	if needsFreshState {
		if err := opened.refreshState(ctx); err != nil {
			return nil, err
		}
	}
	if err := fetch.reserveUnlessInRange(ctx); err != nil {
		return nil, err
	}
	if err := fetch.resolveWants(ctx); err != nil {
		return nil, err
	}
	if opened.prefersHead && opened.pushRange == nil && request.limit.Depth != 1 && len(fetch.query.Wants.Commits) > 0 {
		opened.preferHistory(ctx)
	}
	return fetch, fetch.resolveShallow(ctx)
}

// resolveShallow keeps the shallow commits that the repository has. It looks
// on fresh state: a have that is found later may lead to one of them.
func (f *fetch) resolveShallow(ctx context.Context) error {
	shallow := object.SortIDs(f.request.shallow)
	infos, err := f.lookUpFresh(ctx, shallow)
	if err != nil {
		return err
	}
	for i, info := range infos {
		if info.Type == object.TypeCommit {
			f.query.ClientShallow = append(f.query.ClientShallow, shallow[i])
		} else if !info.IsAbsent() {
			return newRequestError("invalid shallow object %s: it is a %s", shallow[i], info.Type)
		}
	}
	return nil
}

// addHaves returns the haves that the repository has too, and records them.
// The last round needs fresh state: it repeats the haves that another
// instance, which may be ahead of this one, has acknowledged.
func (f *fetch) addHaves(ctx context.Context, haves []object.ID, needsFreshState bool) (common []object.ID, err error) {
	if haves, err = f.selectHaves(ctx, haves); err != nil {
		return nil, err
	}
	var infos []odb.Info
	if needsFreshState {
		infos, err = f.lookUpFresh(ctx, haves)
	} else {
		infos, err = f.objects.LookupCommits(ctx, haves)
	}
	if errors.Is(err, odb.ErrDamaged) { // A have that is not found only makes the response larger.
		infos, err = f.lookUpInReadablePacks(ctx, haves)
	}
	for i, info := range infos {
		if info.IsAbsent() {
			continue
		}
		id := haves[i]
		switch {
		case f.isCommon[id]:
		case info.Type == object.TypeCommit:
			f.query.Haves = append(f.query.Haves, id)
		default:
			f.query.OtherHaves = append(f.query.OtherHaves, id)
		}
		f.isCommon[id] = true
		common = append(common, id)
	}
	return common, err
}

func (f *fetch) countHaves() int { return len(f.query.Haves) + len(f.query.OtherHaves) }

// removeAbsentHaves removes the haves that collection has removed since their lookup.
func (f *fetch) removeAbsentHaves(ctx context.Context) (err error) {
	if f.query.Haves, err = f.keepPresentObjects(ctx, f.query.Haves); err == nil {
		f.query.OtherHaves, err = f.keepPresentObjects(ctx, f.query.OtherHaves)
	}
	return err
}

// isReady reports whether more haves are unlikely to make the pack smaller.
func (f *fetch) isReady(ctx context.Context) (bool, error) {
	if len(f.query.ShallowUpdate.Unshallow) > 0 { // Another ref of the client may hold the history below those commits.
		return false, nil
	}
	if f.wasReady || len(f.query.Haves) == f.testedHaveCount {
		return f.wasReady, nil
	}
	err := f.retryAfterPruning(ctx, func() (err error) {
		f.wasReady, err = f.walker.CanAllReach(ctx, f.query.Wants.Commits, f.query.Haves)
		return err
	})
	f.testedHaveCount = len(f.query.Haves)
	return f.wasReady, err
}

// retryAfterPruning calls walk, and calls it again on newer state if it fails
// on an absent object. Collection may remove the client's unreachable commits
// during a fetch, which must then send more instead of failing.
func (f *fetch) retryAfterPruning(ctx context.Context, walk func() error) error {
	for {
		walkErr := walk()
		if !errors.Is(walkErr, odb.ErrNotFound) {
			return walkErr
		}
		oldSlot, oldHaveCount := f.state.Slot, f.countHaves()
		f.cursor = f.repo.Log.NewCursor()
		err := f.refreshState(ctx)
		if err == nil { // The haves may be from an older state than oldSlot.
			err = f.removeAbsentHaves(ctx)
		}
		if err != nil || f.state.Slot == oldSlot && f.countHaves() == oldHaveCount {
			return cmp.Or(err, walkErr)
		}
	}
}
