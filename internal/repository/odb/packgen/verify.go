package packgen

import (
	"cmp"
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// VerifyCopies returns those of ids that objects has, and their packs. It verifies the checksums of their entries.
// objects needs a cache of its own, because a shared one may hold an intact copy of a damaged pack.
func VerifyCopies(ctx context.Context, objects *odb.View, ids []object.ID) (holders []*repostate.Pack, copiedIDs []object.ID, _ error) {
	var copies *reach.Set
	err := objects.RetryOnSamePacks(ctx, func() error {
		copies = reach.NewSet(objects)
		return copies.AddPresent(ctx, ids)
	})
	if err != nil || copies.Len() == 0 {
		return nil, nil, err
	}
	plan, err := PlanPack(ctx, copies, Options{OffsetDeltas: true})
	if err == nil {
		err = plan.Write(ctx, io.Discard)
	}
	selection, selectionErr := copies.GetSelection(nil)
	if err = cmp.Or(err, selectionErr); err != nil {
		return nil, nil, err
	}
	packs := selection.Reader.Packs
	for ordinal, pack := range packs.All() {
		if selection.Members.IntersectsWithInterval(uint64(packs.GetStart(ordinal)), uint64(packs.GetStart(ordinal+1))) {
			holders = append(holders, pack)
		}
	}
	copiedIDs, err = copies.ListIDs(ctx)
	return holders, copiedIDs, err
}
