package uploadpack

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// planPack selects the objects of the response and decides how to encode each.
func (f *fetch) planPack(ctx context.Context) (plan *packgen.Plan, err error) {
	makePlan := func() error {
		selection, err := f.walker.SelectObjects(ctx, f.query)
		if err != nil {
			return err
		}
		if err := f.addFollowingTags(ctx, selection.Objects); err != nil {
			return err
		}
		plan, err = packgen.PlanPack(ctx, selection.Objects, packgen.Options{
			OffsetDeltas:  f.request.usesOffsetDeltas,
			ClientObjects: selection.ClientObjects,
			DeltaHints:    selection.DeltaHints,
		})
		return err
	}
	err = f.retryAfterPruning(ctx, func() error { return f.objects.Retry(ctx, makePlan) })
	return plan, err
}

// listCandidateTags yields the annotated tags that include-tag may add.
func (f *fetch) listCandidateTags() iter.Seq[repostate.Ref] {
	return func(yield func(repostate.Ref) bool) {
		if !f.request.includesTags {
			return
		}
		for ref := range f.state.Refs.WithPrefix("refs/tags/") {
			if !ref.Peeled.IsZero() && !yield(ref) {
				return
			}
		}
	}
}

// addFollowingTags adds each annotated tag that peels to a member of objects,
// with the tags that it points through.
func (f *fetch) addFollowingTags(ctx context.Context, objects *reach.Set) error {
	var candidates, targets, tags []object.ID
	for ref := range f.listCandidateTags() {
		candidates, targets = append(candidates, ref.ID), append(targets, ref.Peeled)
	}
	isSelected, err := objects.ContainsEach(ctx, targets)
	if err != nil {
		return err
	}
	for index, id := range candidates {
		if isSelected[index] {
			tags = append(tags, id)
		}
	}
	roots, err := f.walker.ResolveRoots(ctx, tags)
	if err != nil {
		return err
	}
	return objects.Add(ctx, roots.Tags...)
}

// getResultKey returns a digest of everything that decides which objects the
// pack holds and how they may be encoded. The live packs are no part of it, so
// a cached result stays valid while pushes to other refs arrive.
func (f *fetch) getResultKey() resultKey {
	request, query := f.request, &f.query
	data := fmt.Appendf(nil, "%s\x00%d %s %t %t\x00", f.repo.Name, f.state.CreatedSlot,
		query.Filter, request.isThin, request.usesOffsetDeltas)
	for _, ids := range [][]object.ID{
		query.Wants.Commits, query.Wants.Trees, query.Wants.Blobs, query.Wants.Tags, sortIDs(query.Haves),
		query.ClientShallow, query.ShallowUpdate.Shallow, query.ShallowUpdate.Unshallow,
	} {
		data = binary.AppendUvarint(data, uint64(len(ids)))
		for _, id := range ids {
			data = append(data, id.Bytes()...)
		}
	}
	for ref := range f.listCandidateTags() {
		data = append(data, ref.ID.Bytes()...)
	}
	return sha256.Sum256(data)
}
