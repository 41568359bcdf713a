package ingest

import (
	"context"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// describeUpdates checks the types of the new ref values, and sets the Peeled
// and Ancestry of each update.
func (t *transaction) describeUpdates(ctx context.Context) error {
	if err := t.prefetchStoredTags(ctx); err != nil {
		return err
	}
	prover := newAncestryProver(t.graph.parents, t.basis.objects.GetLive, &t.reservation, len(t.request.Updates))
	for index := range t.request.Updates {
		update := &t.request.Updates[index]
		if update.New.IsZero() {
			continue
		}
		tipType := t.tipTypes[update.New]
		if tipType != object.TypeCommit && strings.HasPrefix(update.Name, "refs/heads/") {
			return newRejection(update.Name, "a branch must point to a commit, but %s is a %s", update.New, tipType)
		}
		var err error
		if tipType == object.TypeTag {
			if update.Peeled, err = t.peelTag(ctx, update.New); err != nil {
				return err
			}
		}
		if update.Ancestry, err = t.findAncestry(ctx, prover, update); err != nil {
			return err
		}
		if update.MayDiscardObjects() && t.requiresFastForward(update.Name) {
			return &rejectionError{repostate.Verdict{
				Code: repostate.Stale, Ref: update.Name, Message: "the update would discard pushed commits; merge them into the source, or pass --force",
			}}
		}
	}
	return prover.markForcedTags(ctx)
}

func (t *transaction) requiresFastForward(refName string) bool {
	return t.request.RequiresFastForward != nil && t.request.RequiresFastForward(refName)
}

func (t *transaction) findAncestry(ctx context.Context, prover *ancestryProver, update *repostate.RefUpdate) (repostate.Ancestry, error) {
	switch {
	case update.Old.IsZero() || update.Old == update.New:
		return repostate.AncestryUnknown, nil
	case t.tipTypes[update.New] != object.TypeCommit:
		return repostate.Forced, nil // Git requires --force for these.
	case strings.HasPrefix(update.Name, "refs/tags/"):
		if t.basis.state.IsProtected(update.Name) {
			return repostate.Forced, nil
		}
		if prover.searchPush(update.Old, update.New) != repostate.FastForward {
			prover.movedTags = append(prover.movedTags, update)
		}
		return repostate.AncestryUnknown, nil
	case t.basis.state.IsProtected(update.Name) || t.requiresFastForward(update.Name):
		return prover.searchHistory(ctx, update.Old, update.New)
	case update.Name == t.basis.state.Head: // Its snapshot and its former values last only through proven fast-forwards.
		if ancestry, err := prover.searchHistory(ctx, update.Old, update.New); err == nil {
			return ancestry, nil
		}
		return repostate.AncestryUnknown, ctx.Err()
	default:
		return prover.searchPush(update.Old, update.New), nil
	}
}

func (t *transaction) prefetchStoredTags(ctx context.Context) error {
	var ids []object.ID
	for _, update := range t.request.Updates {
		if _, isReceived := t.graph.tagTargets[update.New]; !isReceived && t.tipTypes[update.New] == object.TypeTag {
			ids = append(ids, update.New)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return t.basis.objects.Prefetch(ctx, ids)
}

// peelTag returns the first object that is not a tag in the chain that starts at id.
func (t *transaction) peelTag(ctx context.Context, id object.ID) (object.ID, error) {
	const maxTagDepth = 1000
	for range maxTagDepth {
		target, err := t.readTagTarget(ctx, id)
		if err != nil || target.objectType != object.TypeTag {
			return target.id, err
		}
		id = target.id
	}
	return object.ID{}, newRejection("", "depth of nested tags exceeds the limit of %d", maxTagDepth)
}

func (t *transaction) readTagTarget(ctx context.Context, id object.ID) (typedID, error) {
	if target, isReceived := t.graph.tagTargets[id]; isReceived {
		return target, nil
	}
	_, content, err := t.basis.objects.ReadObject(ctx, id)
	if err != nil {
		return typedID{}, err
	}
	tag, err := object.ParseTag(t.request.Format, content)
	return typedID{tag.Target, tag.TargetType}, err
}
