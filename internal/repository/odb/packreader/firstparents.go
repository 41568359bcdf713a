package packreader

import (
	"context"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// chainFollower follows first parents through the commit graphs of several packs. It
// passes into another pack on a matching key alone, and compares the IDs of all such
// links at its end. So a link costs no round trip of its own: see journal/long-histories.md.
type chainFollower struct {
	ChainLimits
	commits *CommitReader
	locator *Locator
	// chains holds each start commit and then its first-parent ancestors.
	chains [][]packlist.Location
	links  []packLink
	record storedpack.Commit
}

// ChainLimits says where a chain ends. It also ends in a pack without a graph.
type ChainLimits struct {
	MaxAncestorCount int
	// Excluded holds the commits that no chain may append. It receives the members of all chains.
	Excluded *roaring.Bitmap
	// EndsAtGeneration ends a chain at a commit with a generation number, which a bitmap may cover.
	EndsAtGeneration bool
	// StaysInPack ends a chain before a parent in another pack.
	StaysInPack bool
}

// packLink is a member of a chain that is in another pack than its child.
type packLink struct {
	chainIndex, memberIndex int
	expectedID              object.ID
}

// ListFirstParents returns for each of starts a chain of that commit and its first-parent ancestors.
func (c *CommitReader) ListFirstParents(ctx context.Context, starts []packlist.Location, limits ChainLimits) ([][]packlist.Location, error) {
	f := chainFollower{ChainLimits: limits, commits: c, locator: c.locator.ForCommits(), chains: make([][]packlist.Location, len(starts))}
	for index, at := range starts {
		f.chains[index] = []packlist.Location{at}
	}
	f.Excluded.AddMany(starts)
	order := RankLocations(starts)
	err := c.index.Blocks.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
		return f.extendChain(access, order[item].GetIndex())
	})
	if err != nil {
		return nil, err
	}
	return f.chains, f.confirmLinks(ctx)
}

// extendChain resumes at the chain's last member after each deferral.
func (f *chainFollower) extendChain(access *blockcache.Access, chainIndex int) error {
	for chain := &f.chains[chainIndex]; len(*chain) <= f.MaxAncestorCount; access.MarkProgress() {
		parent, expectedID, err := f.findFirstParent(access, (*chain)[len(*chain)-1])
		if parent == packlist.NoLocation || !f.Excluded.CheckedAdd(parent) {
			return err
		}
		if !expectedID.IsZero() {
			f.links = append(f.links, packLink{chainIndex, len(*chain), expectedID})
		}
		*chain = append(*chain, parent)
	}
	return nil
}

// MaxReadAheadParentCount is the number of parents above which a commit ends the read-ahead, whose limit counts only commits.
const MaxReadAheadParentCount = 100

// findFirstParent returns NoLocation where the chain ends. For a parent in
// another pack it returns a candidate, and the ID that the candidate must have.
func (f *chainFollower) findFirstParent(access *blockcache.Access, child packlist.Location) (parent packlist.Location, expectedID object.ID, err error) {
	stored, position, err := f.commits.index.OpenLocation(child)
	if err != nil {
		return packlist.NoLocation, expectedID, err
	}
	isFound, err := stored.ReadCommit(access, position, &f.record)
	if !isFound || len(f.record.Parents) == 0 || len(f.record.Parents) > MaxReadAheadParentCount || f.EndsAtGeneration && f.record.Generation != 0 {
		return packlist.NoLocation, expectedID, err
	}
	if reference := f.record.Parents[0]; reference < stored.ObjectCount {
		return child - position + reference, expectedID, nil
	}
	if expectedID, err = stored.ReadReference(access, f.record.Parents[0]); err != nil || f.StaysInPack {
		return packlist.NoLocation, expectedID, err
	}
	ordinals := f.locator.listNearestCandidates(storedpack.GetKey(&expectedID), stored.File.Tag)
	// A match in a table that is in memory makes the other tables unnecessary.
	parent, err = f.locator.locateAnyKey(access.NewProbe(), ordinals, stored.File.Tag, &expectedID)
	switch {
	case !errors.Is(err, blockcache.ErrDeferred):
	case stored.Filter != nil && f.commits.index.Packs.HasIndex(): // From upload to upload, each link would cost a round trip.
		err = nil
	case f.commits.index.Packs.IsCovered(stored.File.Tag): // A parent was pushed earlier, and the uncovered packs are newer.
		parent, err = f.locator.locateAnyKey(access, nil, stored.File.Tag, &expectedID)
	default:
		parent, err = f.locator.locateAnyKey(access, ordinals, stored.File.Tag, &expectedID)
	}
	return parent, expectedID, err
}

// listNearestCandidates returns the packs besides the one at origin whose filter has key, and then those without
// a filter that may hold its push or, if that is unknown, the nearest ones.
func (l *Locator) listNearestCandidates(key uint32, origin int) []int {
	matches := slices.DeleteFunc(l.index.Packs.ListFilterMatches(key), func(ordinal int) bool { return ordinal == origin })
	if holders, isIndexed := l.listPushHolders(key); isIndexed {
		return append(matches, holders...)
	}
	nearest, isKnown := l.nearestPacks.Load(origin)
	if !isKnown {
		nearest = l.index.Packs.ListNearestPacks(origin)
		l.nearestPacks.Store(origin, nearest)
	}
	return append(matches, nearest.([]int)...)
}

// confirmLinks cuts each chain before its first link to another object with the same key.
func (f *chainFollower) confirmLinks(ctx context.Context) error {
	locations := make([]packlist.Location, len(f.links))
	for index, link := range f.links {
		locations[index] = f.chains[link.chainIndex][link.memberIndex]
	}
	var row storedpack.Row
	order := RankLocations(locations)
	return f.commits.index.Blocks.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
		link, at := &f.links[order[item].GetIndex()], order[item].GetRank()
		if err := f.commits.index.ReadRow(access, at, &row); err != nil {
			return err
		}
		if chain := &f.chains[link.chainIndex]; row.HasID(&link.expectedID) {
			f.locator.commitLocations.Store(link.expectedID, at)
		} else {
			*chain = (*chain)[:min(len(*chain), link.memberIndex)]
		}
		return nil
	})
}
