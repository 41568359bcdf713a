package ingest

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// NonFastForwardMessage is that of the rejection for Request.RequiresFastForward.
const NonFastForwardMessage = "the update would discard pushed commits or tags; merge them into the source, or pass --force"

// updateDescriber completes the ref updates of a push whose closureCheck has passed.
type updateDescriber struct {
	*pendingPush
	// tipTypes is that of the closureCheck.
	tipTypes map[object.ID]object.Type
}

// describeUpdates checks the types of the new ref values, and sets the Peeled
// and Ancestry of each update.
func (d updateDescriber) describeUpdates(ctx context.Context) error {
	if err := d.prefetchStoredTags(ctx); err != nil {
		return err
	}
	prover := newAncestryProver(d.graph.parents, d.basis.objects.GetLive, &d.reservation, len(d.request.Updates))
	for index := range d.request.Updates {
		update := &d.request.Updates[index]
		if update.New.IsZero() {
			continue
		}
		tipType := d.tipTypes[update.New]
		if tipType != object.TypeCommit && strings.HasPrefix(update.Name, "refs/heads/") {
			return newRejection(update.Name, "a branch must point to a commit, but %s is a %s", update.New, tipType)
		}
		var err error
		if tipType == object.TypeTag {
			if update.Peeled, err = d.peelTag(ctx, update.New); err != nil {
				return err
			}
		}
		if update.Ancestry, err = d.findAncestry(ctx, prover, update); err != nil {
			return err
		}
		if err := d.checkFastForward(ctx, prover, update); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(d.request.Updates, isUnprovenBranchUpdate) { // The branch may have become the default, whose forced updates are marked.
		if err := d.basis.confirmTrustedBranches(ctx, d.basis.state.NewTrustedBranches(d.request.Updates...), d.request.Updates); err != nil {
			return err
		}
	}
	return prover.markForcedTags(ctx)
}

func isUnprovenBranchUpdate(update repostate.RefUpdate) bool {
	return update.MayDiscardObjects() && !update.New.IsZero() && update.Ancestry == repostate.AncestryUnknown && strings.HasPrefix(update.Name, "refs/heads/")
}

func (d updateDescriber) requiresFastForward(refName string) bool {
	return d.request.RequiresFastForward != nil && d.request.RequiresFastForward(refName)
}

// checkFastForward applies Request.RequiresFastForward. It searches the history of a tag, whose Ancestry is never FastForward.
func (d updateDescriber) checkFastForward(ctx context.Context, prover *ancestryProver, update *repostate.RefUpdate) error {
	if !update.MayDiscardObjects() || !d.requiresFastForward(update.Name) {
		return nil
	}
	if strings.HasPrefix(update.Name, "refs/tags/") && d.tipTypes[update.New] == object.TypeCommit {
		if ancestry, err := prover.searchHistory(ctx, update.Old, update.New); err != nil || ancestry == repostate.FastForward {
			return err
		}
	}
	return &rejectionError{repostate.Verdict{Code: repostate.Stale, Ref: update.Name, Message: NonFastForwardMessage}}
}

func (d updateDescriber) findAncestry(ctx context.Context, prover *ancestryProver, update *repostate.RefUpdate) (repostate.Ancestry, error) {
	switch {
	case update.Old.IsZero() || update.Old == update.New:
		return repostate.AncestryUnknown, nil
	case d.tipTypes[update.New] != object.TypeCommit:
		return repostate.Forced, nil // Git requires --force for these.
	case strings.HasPrefix(update.Name, "refs/tags/"):
		if d.basis.state.IsProtected(update.Name) {
			return repostate.Forced, nil
		}
		if prover.searchPush(update.Old, update.New) != repostate.FastForward {
			prover.movedTags = append(prover.movedTags, update)
		}
		return repostate.AncestryUnknown, nil
	case d.basis.state.IsProtected(update.Name) || d.requiresFastForward(update.Name):
		return prover.searchHistory(ctx, update.Old, update.New)
	case update.Name == d.basis.state.Head: // Its tree cache and its former values last only through proven fast-forwards.
		if ancestry, err := prover.searchHistory(ctx, update.Old, update.New); err == nil {
			return ancestry, nil
		}
		return repostate.AncestryUnknown, ctx.Err()
	case len(d.basis.state.RefLeases) > 0: // A slow merge is running, and each unproven update of one of its sources rejects an attempt.
		return prover.proveFastForward(ctx, update.Old, update.New)
	default:
		return prover.searchPush(update.Old, update.New), nil
	}
}

func (d updateDescriber) prefetchStoredTags(ctx context.Context) error {
	var ids []object.ID
	for _, update := range d.request.Updates {
		if _, isReceived := d.graph.tagTargets[update.New]; !isReceived && d.tipTypes[update.New] == object.TypeTag {
			ids = append(ids, update.New)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return d.basis.objects.Prefetch(ctx, ids)
}

// peelTag returns the first object that is not a tag in the chain that starts at id.
func (d updateDescriber) peelTag(ctx context.Context, id object.ID) (object.ID, error) {
	const maxTagDepth = 1000
	for range maxTagDepth {
		target, err := d.readTagTarget(ctx, id)
		if err != nil || target.objectType != object.TypeTag {
			return target.id, err
		}
		id = target.id
	}
	return object.ID{}, newRejection("", "depth of nested tags exceeds the limit of %d", maxTagDepth)
}

func (d updateDescriber) readTagTarget(ctx context.Context, id object.ID) (typedID, error) {
	if target, isReceived := d.graph.tagTargets[id]; isReceived {
		return target, nil
	}
	_, content, err := d.basis.objects.ReadObject(ctx, id)
	if err != nil {
		return typedID{}, err
	}
	tag, err := object.ParseTag(d.request.Format, content)
	return typedID{tag.Target, tag.TargetType}, err
}
