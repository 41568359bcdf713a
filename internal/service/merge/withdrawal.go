package merge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// sourceRefs holds the current values of the refs from which pending requests have resolved their sources.
type sourceRefs struct {
	history      *refHistory
	repositories map[sourceOrigin]*sourceRepository
}

// sourceOrigin identifies a repository by the name under which a request has found it. A createdSlot of 0 selects the last one of that name.
type sourceOrigin struct {
	name        reponame.Name
	createdSlot uint64
}

// sourceRepository is the target's repository or a fork.
type sourceRepository struct {
	*repository.Repository
	state *repostate.State
	// refs has the zero value for a deleted ref.
	refs map[string]repostate.Ref
	// isGone means that no name holds the fork. state may be that of a later repository.
	isGone bool
	// pinsSources means that a source stands for one commit, as in a revert: a fast-forward of its ref before the resolution
	// would select another, and no change of that ref afterwards withdraws it.
	pinsSources bool
}

// locateSource returns the repository of source and its ref there, which is empty if the request named a commit.
func (t *target) locateSource(source repostate.MergeSource) (origin sourceOrigin, refName string) {
	if fork, _, isInFork := strings.Cut(source.Label, ":"); isInFork {
		return sourceOrigin{reponame.Name(fork), source.ForkCreatedSlot}, strings.TrimPrefix(source.Ref, fork+":")
	}
	return sourceOrigin{name: t.repo.Name}, source.Ref
}

// readSourceRefs reads the target's state, and a fresh state of each fork.
func readSourceRefs(ctx context.Context, history *refHistory, requests []*repostate.MergeRequest) (*sourceRefs, error) {
	target := history.target
	repositories := map[sourceOrigin]*sourceRepository{{name: target.repo.Name}: {Repository: target.repo, state: target.state, refs: map[string]repostate.Ref{}}}
	for _, request := range requests {
		for _, source := range request.Sources {
			origin, refName := target.locateSource(source)
			if repositories[origin] == nil {
				repositories[origin] = &sourceRepository{Repository: target.openRepository(origin.name), refs: map[string]repostate.Ref{}}
			}
			if refName != "" {
				repositories[origin].refs[refName] = repostate.Ref{}
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for origin, repo := range repositories {
		group.Go(panicguard.Wrap(func() error { return repo.readRefs(ctx, origin.createdSlot) }))
	}
	return &sourceRefs{history: history, repositories: repositories}, group.Wait()
}

func (r *sourceRepository) readRefs(ctx context.Context, createdSlot uint64) (err error) {
	if r.state == nil {
		if err = r.readCurrentState(ctx, createdSlot); err != nil || r.isGone {
			return err
		}
	}
	return r.Log.ReadRefs(ctx, r.state, func(refs repostate.RefView) {
		for name := range r.refs {
			r.refs[name], _ = refs.Get(name)
		}
	})
}

// readCurrentState follows the renames of the repository that the name of r has held since createdSlot.
func (r *sourceRepository) readCurrentState(ctx context.Context, createdSlot uint64) (err error) {
	if r.state, err = r.Log.ReadState(ctx, repolog.Fresh); err != nil {
		return err
	}
	successor, err := r.LocateRepository(ctx, r.state, cmp.Or(createdSlot, r.state.CreatedSlot))
	if r.isGone = successor.Repository == nil; err == nil && !r.isGone {
		r.Repository, r.state = successor.Repository, successor.State
	}
	return err
}

// checkWithdrawal refuses source if, after the request was sent, it was deleted, rewritten or merged by another request.
// The last could undo the revert of a squash, or a later commit of the same ref.
func (s *sourceRefs) checkWithdrawal(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (repostate.Verdict, error) {
	newRefusal := func(code repostate.VerdictCode, change string) repostate.Verdict {
		return repostate.Verdict{Code: code, Message: fmt.Sprintf("source %s was %s during the request", source.Label, change)}
	}
	origin, refName := s.history.target.locateSource(source)
	repo := s.repositories[origin]
	ref := repo.refs[refName]
	switch {
	case s.history.mergeSlotByCommit[source.Commit] > request.ObservedSlot:
		return newRefusal(repostate.Stale, "merged by another call"), nil
	case repo.isGone || !repo.state.Exists() || refName != "" && ref.ID.IsZero():
		return newRefusal(repostate.NotFound, "deleted"), nil
	case refName == "" || cmp.Or(ref.Peeled, ref.ID) == source.Commit:
		return repostate.Verdict{}, nil
	default:
		if isKept, err := repo.isDescendant(ctx, cmp.Or(ref.Peeled, ref.ID), source.Commit); err != nil || !isKept {
			return newRefusal(repostate.Stale, "rewritten"), err
		}
	}
	objects := s.history.target.repo.OpenObjects(s.history.target.state)
	for _, merged := range s.history.mergedCommitsByRef[source.Ref] {
		if s.history.mergeSlotByCommit[merged] > request.ObservedSlot {
			if isLater, err := containsCommit(ctx, objects, merged, source.Commit); err != nil || isLater {
				return newRefusal(repostate.Stale, "merged by another call"), err
			}
		}
	}
	return repostate.Verdict{}, nil
}

// isDescendant reports whether id and commit, objects of any type, are commits, and id reaches commit.
func (r *sourceRepository) isDescendant(ctx context.Context, id, commit object.ID) (bool, error) {
	objects := r.OpenObjects(r.state)
	infos, err := objects.Lookup(ctx, []object.ID{id, commit})
	if err != nil || infos[0].Type != object.TypeCommit || infos[1].Type != object.TypeCommit {
		return false, err
	}
	return containsCommit(ctx, objects, id, commit)
}

// keepsCommit reports whether the ref of update, if it reached commit before, still does.
func (r *sourceRepository) keepsCommit(ctx context.Context, update *repostate.RefUpdate, commit object.ID) (bool, error) {
	if !update.MayDiscardObjects() || update.New.IsZero() {
		return !update.MayDiscardObjects(), nil
	}
	return r.isDescendant(ctx, cmp.Or(update.Peeled, update.New), commit)
}

// listRequiredRefs returns the precondition that no merged source of the target's repository is withdrawn before the push.
func (s *sourceRefs) listRequiredRefs(outcomes []repostate.MergeOutcome) (required []repostate.RequiredRef) {
	refs := s.repositories[sourceOrigin{name: s.history.target.repo.Name}].refs
	for _, outcome := range outcomes {
		for _, source := range outcome.ListMergedSources() {
			ref, isLocal := refs[source.Ref]
			requirement := repostate.RequiredRef{Name: source.Ref, ID: ref.ID}
			if isLocal && !slices.Contains(required, requirement) {
				required = append(required, requirement)
			}
		}
	}
	return required
}
