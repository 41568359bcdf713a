package merge

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// isLocalBranch reports whether source is a branch of the target's repository.
func isLocalBranch(source repostate.MergeSource) bool {
	return strings.HasPrefix(source.Ref, "refs/heads/")
}

func authorizeDeletions(sources []repostate.MergeSource, authorize func(refName string) error) error {
	for _, source := range sources {
		if authorize != nil && isLocalBranch(source) {
			if err := authorize(source.Ref); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteSources deletes the branches whose changes the ref has, unless they were updated since the request, and sets IsSourceDeleted.
// It is a push of its own, so that a branch that moves does not make the log reject the merges of other calls.
func (t *target) deleteSources(ctx context.Context, request *repostate.MergeRequest, results []Result) error {
	for {
		if err := t.syncState(ctx); err != nil {
			return err
		}
		var updates []repostate.RefUpdate
		err := t.repo.Log.ReadRefs(ctx, t.state, func(refs repostate.RefView) { updates = t.planDeletions(refs, request, results) })
		if err != nil || len(updates) == 0 {
			return err
		}
		if _, err := t.commitPush(ctx, ingest.Request{Updates: updates, DependsOnSettings: true}); getRefusal(err).Code != repostate.Stale {
			return err
		}
	}
}

func (t *target) planDeletions(refs repostate.RefView, request *repostate.MergeRequest, results []Result) (updates []repostate.RefUpdate) {
	for index, source := range request.Sources {
		if status := results[index].Status; !isLocalBranch(source) || status != repostate.Merged && status != repostate.UpToDate {
			continue
		}
		ref, exists := refs.Get(source.Ref)
		isUnchanged := ref.ID == source.Commit && ref.Slot <= request.ObservedSlot
		isDeletable := isUnchanged && ref.Name != t.refName && ref.Name != refs.Head && !refs.IsProtected(ref.Name)
		if update := (repostate.RefUpdate{Name: ref.Name, Old: ref.ID}); isDeletable && !slices.Contains(updates, update) {
			updates = append(updates, update)
		}
		results[index].IsSourceDeleted = isDeletable || !exists
	}
	return updates
}
