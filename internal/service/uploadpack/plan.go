package uploadpack

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const tagsPrefix = "refs/tags/"

// planPack selects the objects of the response and decides how to encode each.
func (f *fetch) planPack(ctx context.Context) (plan *packgen.Plan, err error) {
	err = f.retryAfterPruning(ctx, func() error {
		candidateTags, err := f.loadCandidateTags(ctx)
		if err != nil {
			return err
		}
		objects, walker := f.objects, f.walker
		// Every ID in f.query has been found in the repository's own packs.
		if extended := f.openObjectsWithSourcePack(ctx); extended != nil {
			objects, walker = extended, revwalk.NewWalker(extended)
		}
		return objects.Retry(ctx, func() error {
			query := f.query
			packs := objects.GetReader().Packs
			if len(query.Haves) > 0 && objects == f.objects && packs.PrefersRecentPacks() && (query.IsThin || !packs.IsQuiet()) {
				query.OpenCommitPacks = func(packs []*repostate.Pack) *odb.View { return f.repo.OpenCommitPacks(ctx, f.state, packs) }
				if plan, err = f.planOnView(ctx, objects, walker, query, candidateTags); !odb.NeedsOtherPack(err) {
					return err
				}
			}
			plan, err = f.planOnView(ctx, objects, walker, f.query, candidateTags)
			return err
		})
	})
	return plan, err
}

// openObjectsWithSourcePack returns nil for a fetch of recent pushes, which needs no bitmaps.
func (f *fetch) openObjectsWithSourcePack(ctx context.Context) *odb.View {
	if f.pushRange != nil {
		return nil
	}
	return f.repo.OpenObjectsWithSourcePack(ctx, f.state)
}

func (f *fetch) planOnView(ctx context.Context, objects *odb.View, walker *revwalk.Walker, query revwalk.Query, candidateTags []repostate.Ref) (*packgen.Plan, error) {
	selection, err := walker.SelectObjects(ctx, query)
	if err != nil {
		return nil, err
	}
	if err := addFollowingTags(ctx, walker, selection.Objects, candidateTags); err != nil {
		return nil, err
	}
	if err := f.removeOfferedObjects(ctx, objects, selection.Objects); err != nil {
		return nil, err
	}
	return packgen.PlanPack(ctx, selection.Objects, packgen.Options{
		OffsetDeltas:     f.request.usesOffsetDeltas,
		ClientObjects:    selection.ClientObjects,
		DeltaHints:       selection.DeltaHints,
		UsesCachedCopies: true,
	})
}

// loadCandidateTags returns the annotated tags that include-tag may add.
func (f *fetch) loadCandidateTags(ctx context.Context) (tags []repostate.Ref, err error) {
	if f.request.includesTags {
		err = f.readRefs(ctx, func(refs repostate.RefView) { tags = listAnnotatedTags(refs) })
	}
	return tags, err
}

func listAnnotatedTags(refs repostate.RefView) (tags []repostate.Ref) {
	for ref := range refs.WithPrefix(tagsPrefix) {
		if !ref.Peeled.IsZero() {
			tags = append(tags, ref)
		}
	}
	return tags
}

// addFollowingTags adds each annotated tag that peels to a member of objects,
// with the tags that it points through.
func addFollowingTags(ctx context.Context, walker *revwalk.Walker, objects *reach.Set, candidateTags []repostate.Ref) error {
	var candidates, targets, tags []object.ID
	for _, ref := range candidateTags {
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
	roots, err := walker.ResolveRoots(ctx, tags)
	if err != nil {
		return err
	}
	return objects.Add(ctx, roots.Tags...)
}

// getResultKey returns a digest of everything that decides which objects the
// pack holds and how they may be encoded. The live packs are no part of it, so
// a cached result stays valid while pushes to other refs arrive.
func (f *fetch) getResultKey(candidateTags []repostate.Ref) resultKey {
	request, query := f.request, &f.query
	digest := sha256.New()
	_, _ = fmt.Fprintf(digest, "%s\x00%d %s %t %t %t %t\x00", f.repo.Name, f.state.CreatedSlot,
		query.Filter, query.HasHistoryLimit, query.MayOmitShallow && f.countHaves() > 0, request.isThin, request.usesOffsetDeltas)
	for _, ids := range [][]object.ID{
		query.Wants.Commits, query.Wants.Trees, query.Wants.Blobs, query.Wants.Tags, object.SortIDs(slices.Concat(query.Haves, query.OtherHaves)),
		query.ClientShallow, query.ShallowUpdate.Shallow, query.ShallowUpdate.Unshallow, request.offeredTips,
	} {
		digest.Write(binary.AppendUvarint(nil, uint64(len(ids))))
		for index := range ids {
			digest.Write(ids[index].Bytes())
		}
	}
	for index := range candidateTags {
		digest.Write(candidateTags[index].ID.Bytes())
	}
	return resultKey(digest.Sum(nil))
}
