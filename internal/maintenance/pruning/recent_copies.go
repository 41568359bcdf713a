package pruning

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A reference list omits the objects of its own pack, so a partial pruning takes an old duplicate of one for unreachable.
// It may drop that duplicate only after it has read the recent copy.

// errUnreadableRecentCopy makes a pruning survey every pack, which keeps the duplicates of a damaged one.
var errUnreadableRecentCopy = errors.New("a recent pack is lost or damaged")

// verifyRecentCopies reads the entries of those of ids that recent, live packs of state, hold. It returns errUnreadableRecentCopy if it cannot.
func (p *Pruner) verifyRecentCopies(ctx context.Context, state *repostate.State, recent []*repostate.Pack, ids []object.ID) error {
	if len(ids) == 0 || len(recent) == 0 {
		return nil
	}
	duplicateIDs, err := selectPresent(ctx, p.openPacks(state, recent...), ids) // The shared cache keeps the indexes for the next batch.
	if err == nil && len(duplicateIDs) > 0 {
		err = p.visitWithReplacements(ctx, state, recent, func(state *repostate.State, packs []*repostate.Pack) ([]error, error) {
			_, err := p.verifyStoredEntries(ctx, withPacks(state, packs), duplicateIDs)
			if errors.Is(err, odb.ErrPackMissing) {
				return []error{err}, nil
			}
			return nil, err
		})
	}
	if _, isUnreadable := odb.FindUnreadablePack(err); isUnreadable {
		p.Logger.WarnContext(ctx, "a pruning surveys every pack, because a recent one is lost or damaged", "repository", p.Repository.Name, "error", err)
		return errUnreadableRecentCopy
	}
	return err
}

// verifyRecentCopiesOfUnchecked is verifyRecentCopies for the objects of unchecked, and for the recent packs of s among rootPacks.
func (p *Pruner) verifyRecentCopiesOfUnchecked(ctx context.Context, s scope, rootPacks []*repostate.Pack, unchecked uncheckedObjects) error {
	recent, _ := job.SplitPacks(rootPacks, job.NewPackMatcher(s.recent))
	if len(recent) == 0 {
		return nil
	}
	members := reach.NewSet(p.openPacks(s.state, unchecked.packs...))
	err := members.AddPacks(ctx, unchecked.packs...)
	var ids []object.ID
	if err == nil {
		ids, err = members.ListIDs(ctx)
	}
	if odb.NeedsOtherPack(err) { // The objects of the condemned packs are unknown.
		return errUnreadableRecentCopy
	} else if err != nil {
		return err
	}
	return p.verifyRecentCopies(ctx, s.state, recent, append(ids, unchecked.ids...))
}
