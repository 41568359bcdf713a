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
	repositories map[reponame.Name]*sourceRepository
}

// sourceRepository is the target's repository or a fork.
type sourceRepository struct {
	*repository.Repository
	state *repostate.State
	// refs has the zero value for a deleted ref.
	refs map[string]repostate.Ref
}

// locateSource returns the repository of source and its ref there, which is empty if the request named a commit.
func (t *target) locateSource(source repostate.MergeSource) (name reponame.Name, refName string) {
	if fork, _, isInFork := strings.Cut(source.Label, ":"); isInFork {
		return reponame.Name(fork), strings.TrimPrefix(source.Ref, fork+":")
	}
	return t.repo.Name, source.Ref
}

// readSourceRefs reads the target's state, and a fresh state of each fork.
func readSourceRefs(ctx context.Context, history *refHistory, requests []*repostate.MergeRequest) (*sourceRefs, error) {
	target := history.target
	repositories := map[reponame.Name]*sourceRepository{target.repo.Name: {target.repo, target.state, map[string]repostate.Ref{}}}
	for _, request := range requests {
		for _, source := range request.Sources {
			name, refName := target.locateSource(source)
			if repositories[name] == nil {
				repositories[name] = &sourceRepository{Repository: target.openRepository(name), refs: map[string]repostate.Ref{}}
			}
			if refName != "" {
				repositories[name].refs[refName] = repostate.Ref{}
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, repo := range repositories {
		group.Go(panicguard.Wrap(func() error { return repo.readRefs(ctx) }))
	}
	return &sourceRefs{history: history, repositories: repositories}, group.Wait()
}

func (r *sourceRepository) readRefs(ctx context.Context) (err error) {
	if r.state == nil {
		if err = r.readCurrentState(ctx); err != nil {
			return err
		}
	}
	return r.Log.ReadRefs(ctx, r.state, func(refs repostate.RefView) {
		for name := range r.refs {
			r.refs[name], _ = refs.Get(name)
		}
	})
}

// readCurrentState follows the renames of r. Its state stays that of a redirect only if no name holds the repository.
func (r *sourceRepository) readCurrentState(ctx context.Context) (err error) {
	if r.state, err = r.Log.ReadState(ctx, repolog.Fresh); err != nil || r.state.RenameTarget == "" {
		return err
	}
	successor, err := r.FindSuccessor(ctx, r.state)
	if err == nil && successor.Repository != nil {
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
	name, refName := s.history.target.locateSource(source)
	repo := s.repositories[name]
	ref := repo.refs[refName]
	switch {
	case s.history.mergeSlotByCommit[source.Commit] > request.ObservedSlot:
		return newRefusal(repostate.Stale, "merged by another call"), nil
	case !repo.state.Exists() || refName != "" && ref.ID.IsZero():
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
	refs := s.repositories[s.history.target.repo.Name].refs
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
