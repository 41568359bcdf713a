package odb

import (
	"cmp"
	"context"
	"slices"
	"unsafe"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const idBytes = int(unsafe.Sizeof(object.ID{}))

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

// ReadCommit returns a commit from the commit graph or, failing that, from its
// object. It returns ErrNotFound if id is absent, and another error if it is no commit.
func (s *Snapshot) ReadCommit(ctx context.Context, id object.ID) (commit Commit, err error) {
	err = s.runOne(ctx, func(v *view, access *blockcache.Access) error {
		commit, err = v.readCommitByID(access, id)
		return err
	})
	return commit, err
}

// ReadCommits is ReadCommit for a batch, in the round trips of one commit. Each
// result starts with the commit. Up to ancestorCount of its first-parent ancestors
// follow, as far as commit graphs have them and no other result does.
func (s *Snapshot) ReadCommits(ctx context.Context, ids []object.ID, ancestorCount int) ([][]Commit, error) {
	return retryWithResult(ctx, s, func(v *view) ([][]Commit, error) {
		starts, err := requireLocations(ctx, ids, v.locateCommits)
		if err != nil {
			return nil, err
		}
		chains, err := v.listFirstParents(ctx, starts, chainLimits{maxAncestorCount: ancestorCount, excluded: roaring.New()})
		if err != nil {
			return nil, err
		}
		commits, err := v.readCommits(ctx, slices.Concat(chains...))
		if err != nil {
			return nil, err
		}
		results := make([][]Commit, len(ids))
		for index, chain := range chains {
			results[index], commits = commits[:len(chain)], commits[len(chain):]
			v.commitLocations.Store(ids[index], chain[0])
			for childIndex, at := range chain[1:] {
				v.commitLocations.Store(results[index][childIndex].Parents[0], at)
			}
		}
		return results, nil
	})
}

// locateCommits is locateAll for any copy of each commit. It searches only for those that have not been read.
func (v *view) locateCommits(ctx context.Context, ids []object.ID) ([]location, error) {
	locations := make([]location, len(ids))
	var unknownIDs []object.ID
	var unknownIndexes []int
	for index, id := range ids {
		if at, isKnown := v.commitLocations.Load(id); isKnown {
			locations[index] = at.(location)
		} else {
			unknownIDs, unknownIndexes = append(unknownIDs, id), append(unknownIndexes, index)
		}
	}
	located, err := v.locateAll(ctx, unknownIDs)
	for index, at := range located {
		locations[unknownIndexes[index]] = at
	}
	return locations, err
}

// readCommits reads in location order. It returns the zero Commit for noLocation.
func (v *view) readCommits(ctx context.Context, locations []location) ([]Commit, error) {
	commits, order := make([]Commit, len(locations)), rankLocations(locations)
	var record storedpack.Commit
	return commits, v.reader.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) (err error) {
		if at := order[item].getRank(); at != noLocation {
			commits[order[item].getIndex()], err = v.readCommitWithBuffer(access, at, &record)
		}
		return err
	})
}

func (v *view) readCommitByID(access *blockcache.Access, id object.ID) (Commit, error) {
	var row storedpack.Row
	at, err := v.requireLocation(access, id, &row)
	if err != nil {
		return Commit{}, err
	}
	return v.readCommit(access, at)
}

func (v *view) readCommit(access *blockcache.Access, at location) (Commit, error) {
	return v.readCommitWithBuffer(access, at, &storedpack.Commit{})
}

func (v *view) readCommitWithBuffer(access *blockcache.Access, at location, record *storedpack.Commit) (Commit, error) {
	stored, position, err := v.openLocation(at)
	if err != nil {
		return Commit{}, err
	}
	switch isFound, err := stored.ReadCommit(access, position, record); {
	case err != nil:
		return Commit{}, err
	case isFound:
		return resolveCommit(access, stored, record)
	}
	return v.parseCommit(access, at)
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

func (v *view) parseCommit(access *blockcache.Access, at location) (Commit, error) {
	key := v.newDerivedKey(at, derivedCommit)
	if commit, isFound := getDerived[Commit](v, key); isFound {
		return commit, nil
	}
	content, err := v.readTypedContent(access, at, object.TypeCommit)
	if err != nil {
		return Commit{}, err
	}
	parsed, err := object.ParseCommit(v.packs.format, content)
	if err != nil {
		return Commit{}, err
	}
	commit := Commit{Tree: parsed.Tree, Parents: parsed.Parents, Time: parsed.GetCommitTime()}
	v.setDerived(key, commit, (len(commit.Parents)+3)*idBytes)
	return commit, nil
}
