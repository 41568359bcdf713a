package odb

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// chainFollower follows first parents through the commit graphs of several packs. It
// passes into another pack on a matching key alone, and compares the IDs of all such
// links at its end. So a link costs no round trip of its own: see journal/long-histories.md.
type chainFollower struct {
	chainLimits
	view *view
	// chains holds each start commit and then its first-parent ancestors.
	chains [][]location
	links  []packLink
	record storedpack.Commit
}

// chainLimits says where a chain ends. It also ends in a pack without a graph.
type chainLimits struct {
	maxAncestorCount int
	// excluded holds the commits that no chain may append. It receives the members of all chains.
	excluded *roaring.Bitmap
	// endsAtGeneration ends a chain at a commit with a generation number, which a bitmap may cover.
	endsAtGeneration bool
}

// packLink is a member of a chain that is in another pack than its child.
type packLink struct {
	chainIndex, memberIndex int
	expectedID              object.ID
}

// listFirstParents returns for each of starts a chain of that commit and its first-parent ancestors.
func (v *view) listFirstParents(ctx context.Context, starts []location, limits chainLimits) ([][]location, error) {
	f := chainFollower{chainLimits: limits, view: v, chains: make([][]location, len(starts))}
	for index, at := range starts {
		f.chains[index] = []location{at}
	}
	f.excluded.AddMany(starts)
	order := rankLocations(starts)
	err := v.reader.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
		return f.extendChain(access, order[item].getIndex())
	})
	if err != nil {
		return nil, err
	}
	return f.chains, f.confirmLinks(ctx)
}

// extendChain resumes at the chain's last member after each deferral.
func (f *chainFollower) extendChain(access *blockcache.Access, chainIndex int) error {
	for chain := &f.chains[chainIndex]; len(*chain) <= f.maxAncestorCount; access.MarkProgress() {
		parent, expectedID, err := f.findFirstParent(access, (*chain)[len(*chain)-1])
		if parent == noLocation || !f.excluded.CheckedAdd(parent) {
			return err
		}
		if !expectedID.IsZero() {
			f.links = append(f.links, packLink{chainIndex, len(*chain), expectedID})
		}
		*chain = append(*chain, parent)
	}
	return nil
}

// findFirstParent returns noLocation where the chain ends. For a parent in
// another pack it returns a candidate, and the ID that the candidate must have.
func (f *chainFollower) findFirstParent(access *blockcache.Access, child location) (parent location, expectedID object.ID, err error) {
	stored, position, err := f.view.openLocation(child)
	if err != nil {
		return noLocation, expectedID, err
	}
	isFound, err := stored.ReadCommit(access, position, &f.record)
	if !isFound || len(f.record.Parents) == 0 || f.endsAtGeneration && f.record.Generation != 0 {
		return noLocation, expectedID, err
	}
	if reference := f.record.Parents[0]; reference < stored.ObjectCount {
		return child - position + reference, expectedID, nil
	}
	if expectedID, err = stored.ReadReference(access, f.record.Parents[0]); err != nil {
		return noLocation, expectedID, err
	}
	key := storedpack.GetKey(&expectedID)
	ordinals := f.view.packs.listNearestCandidates(key, stored.File.Tag)
	// A match in a table that is in memory makes the other tables unnecessary.
	if parent, err = f.view.locateAnyKey(access.NewProbe(), ordinals, key); errors.Is(err, blockcache.ErrDeferred) {
		parent, err = f.view.locateAnyKey(access, ordinals, key)
	}
	return parent, expectedID, err
}

// confirmLinks cuts each chain before its first link to another object with the same key.
func (f *chainFollower) confirmLinks(ctx context.Context) error {
	locations := make([]location, len(f.links))
	for index, link := range f.links {
		locations[index] = f.chains[link.chainIndex][link.memberIndex]
	}
	var row storedpack.Row
	order := rankLocations(locations)
	return f.view.reader.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
		link, at := &f.links[order[item].getIndex()], order[item].getRank()
		if err := f.view.readRow(access, at, &row); err != nil {
			return err
		}
		if chain := &f.chains[link.chainIndex]; row.HasID(&link.expectedID) {
			f.view.commitLocations.Store(link.expectedID, at)
		} else {
			*chain = (*chain)[:min(len(*chain), link.memberIndex)]
		}
		return nil
	})
}

// locateAnyKey returns a location of an ID that starts with key in one of the
// packs at ordinals, or noLocation. It searches on past the packs that are deferred.
func (v *view) locateAnyKey(access *blockcache.Access, ordinals []int, key uint32) (_ location, resultErr error) {
	for _, ordinal := range ordinals {
		at, err := v.locateKeyInPack(access, ordinal, key)
		if at != noLocation || err != nil && !errors.Is(err, blockcache.ErrDeferred) {
			return at, err
		}
		resultErr = cmp.Or(resultErr, err)
	}
	return noLocation, resultErr
}

// listNearestCandidates returns the packs besides the one at origin that may have key: those whose
// filter matches, and then the others by their distance from it in the log. A larger pack spans more of the log.
func (l *packList) listNearestCandidates(key uint32, origin int) (ordinals []int) {
	l.visitCandidates(key, func(ordinal int, _ bool) bool {
		if ordinal != origin {
			ordinals = append(ordinals, ordinal)
		}
		return true
	})
	getDistance := func(ordinal int) float64 {
		a, b := l.ordered[origin], l.ordered[ordinal]
		if isFilteredPack(b) {
			return 0
		}
		return math.Abs(float64(a.Slot)-float64(b.Slot)) / float64(a.Size+b.Size)
	}
	slices.SortStableFunc(ordinals, func(a, b int) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return ordinals
}
