package packreader

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// Commit is what a history walk needs of a commit.
type Commit struct {
	Tree object.ID
	// Parents is shared: callers must not modify it.
	Parents []object.ID
	// Time is the committer's time in Unix seconds.
	Time int64
	// Generation is 1 for a root commit and otherwise exceeds that of every
	// parent. It is 0 if it is unknown, which can happen to the ancestor of a
	// commit whose generation is known.
	Generation uint32
}

// CommitReader reads commits from the commit graphs or, failing that, from their objects.
type CommitReader struct {
	index    *Index
	locator  *Locator
	contents *ContentReader
	derived  *DerivedCache
}

// ReadChains returns for each of ids that commit, and then its first-parent
// ancestors within limits, as far as commit graphs have them and no other result does.
func (c *CommitReader) ReadChains(ctx context.Context, ids []object.ID, limits ChainLimits) ([][]Commit, error) {
	starts, err := c.RequireAll(ctx, ids)
	if err != nil {
		return nil, err
	}
	chains, err := c.ListFirstParents(ctx, starts, limits)
	if err != nil {
		return nil, err
	}
	commits, err := c.ReadAll(ctx, slices.Concat(chains...), math.MaxInt)
	if err != nil {
		return nil, err
	}
	results := make([][]Commit, len(ids))
	for index, chain := range chains {
		results[index], commits = commits[:len(chain)], commits[len(chain):]
		c.locator.commitLocations.Store(ids[index], chain[0])
		for childIndex, at := range chain[1:] {
			c.locator.commitLocations.Store(results[index][childIndex].Parents[0], at)
		}
	}
	return results, nil
}

// SetLocation saves the search for the commit id, which a commit graph has shown at a location.
func (c *CommitReader) SetLocation(id object.ID, at packlist.Location) {
	c.locator.commitLocations.Store(id, at)
}

// RequireAll is LocateAll with ErrNotFound for an absent commit.
func (c *CommitReader) RequireAll(ctx context.Context, ids []object.ID) ([]packlist.Location, error) {
	return requireLocations(ctx, ids, c.LocateAll)
}

// LocateAll is LocateAll for any copy of each commit. It searches only for those that have not been read.
func (c *CommitReader) LocateAll(ctx context.Context, ids []object.ID) ([]packlist.Location, error) {
	locations := make([]packlist.Location, len(ids))
	var unknownIDs []object.ID
	var unknownIndexes []int
	for index, id := range ids {
		if at, isKnown := c.locator.commitLocations.Load(id); isKnown {
			locations[index] = at.(packlist.Location)
		} else {
			unknownIDs, unknownIndexes = append(unknownIDs, id), append(unknownIndexes, index)
		}
	}
	commitLocator := c.locator.ForCommits()
	located, err := commitLocator.locateAnyCopies(ctx, unknownIDs)
	if err == nil && commitLocator != c.locator && slices.Contains(located, packlist.NoLocation) { // The caller may report another type.
		located, err = c.locator.locateAnyCopies(ctx, unknownIDs)
	}
	for index, at := range located {
		locations[unknownIndexes[index]] = at
	}
	return locations, err
}

// ReadAll reads in location order, and keeps the first maxParentCount parents of each commit. It returns the zero Commit for NoLocation.
func (c *CommitReader) ReadAll(ctx context.Context, locations []packlist.Location, maxParentCount int) ([]Commit, error) {
	commits, order := make([]Commit, len(locations)), RankLocations(locations)
	var record storedpack.Commit
	last, lastLocation := Commit{}, packlist.NoLocation // Many commits may share a parent that takes megabytes to parse.
	return commits, c.index.Blocks.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
		at := order[item].GetRank()
		if at == packlist.NoLocation {
			return nil
		}
		if at != lastLocation {
			commit, err := c.readWithBuffer(access, at, &record)
			if err != nil {
				return err
			}
			if len(commit.Parents) > maxParentCount {
				commit.Parents = append([]object.ID(nil), commit.Parents[:maxParentCount]...)
			}
			last, lastLocation = commit, at
		}
		commits[order[item].GetIndex()] = last
		return nil
	})
}

func (c *CommitReader) Read(access *blockcache.Access, at packlist.Location) (Commit, error) {
	return c.readWithBuffer(access, at, &storedpack.Commit{})
}

func (c *CommitReader) readWithBuffer(access *blockcache.Access, at packlist.Location, record *storedpack.Commit) (Commit, error) {
	if c.index.Blocks.UsesOnlyMemory { // A push loads the prefix, which holds its parent, but not the graph.
		return c.Parse(access, at)
	}
	stored, position, err := c.index.OpenLocation(at)
	if err != nil {
		return Commit{}, err
	}
	switch isFound, err := stored.ReadCommit(access, position, record); {
	case err != nil:
		return Commit{}, err
	case isFound:
		return resolveCommit(access, stored, record)
	}
	return c.Parse(access, at)
}

func resolveCommit(access *blockcache.Access, stored *storedpack.Pack, record *storedpack.Commit) (commit Commit, resultErr error) {
	commit = Commit{Time: record.Time, Generation: record.Generation}
	commit.Tree, resultErr = stored.ReadReference(access, record.Tree)
	for _, reference := range record.Parents {
		parent, err := stored.ReadReference(access, reference)
		commit.Parents, resultErr = append(commit.Parents, parent), cmp.Or(resultErr, err)
	}
	return commit, resultErr
}

// commitVariant keys the Commit that was parsed from an object.
type commitVariant struct{}

// Parse reads a commit from its object.
func (c *CommitReader) Parse(access *blockcache.Access, at packlist.Location) (Commit, error) {
	key := NewDerivedKey(c.index.Packs, at, commitVariant{})
	if commit, isFound := GetDerived[Commit](c.derived, key); isFound {
		return commit, nil
	}
	content, err := c.contents.ReadTyped(access, at, object.TypeCommit)
	if err != nil {
		return Commit{}, err
	}
	parsed, err := object.ParseCommit(c.index.Packs.Format, content)
	if err != nil {
		return Commit{}, err
	}
	commit := Commit{Tree: parsed.Tree, Parents: parsed.Parents, Time: parsed.GetCommitTime()}
	c.derived.Set(key, commit, (len(commit.Parents)+3)*IDBytes)
	return commit, nil
}
