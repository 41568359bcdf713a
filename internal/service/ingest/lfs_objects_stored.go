package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// findMovedPointers returns the pointers without an object that a tip has under filter=lfs, unlike the commit that the push builds on.
// Other attributes or another path do that to a stored blob. The search is nil if the push cannot have such a pointer.
func (c lfsObjectCheck) findMovedPointers(ctx context.Context) (*filterComparison, MissingPointers, error) {
	if !c.basis.state.Exists() {
		return nil, nil, nil
	}
	reader := c.newObjectReader()
	objects := CommitObjects{Format: c.request.Format, Stored: c.basis.objects.View, IsUnstored: reader.isReceived, ReadObject: reader.readObject, ReadUnstoredBlob: reader.readConfigBlob}
	if usesLFS, err := objects.mayUseLFS(ctx, slices.Collect(maps.Keys(c.graph.gitattributes)), c.graph.trees.mayHaveLFSConfig.Load()); !usesLFS {
		return nil, nil, ignoreSearchLimit(err)
	}
	_, commits, err := c.listLocalTipsAndCommits(ctx)
	if len(commits) == 0 {
		return nil, nil, err
	}
	var tips []object.ID
	for _, update := range c.request.Updates {
		for _, tip := range []object.ID{update.New, update.Peeled} {
			if _, isLocal := slices.BinarySearchFunc(commits, tip, object.ID.Compare); isLocal {
				tips = append(tips, tip)
			}
		}
	}
	var base object.ID
	if parents := c.graph.listExternalParents(); len(parents) > 0 {
		base = slices.MinFunc(parents, object.ID.Compare)
	}
	comparison := newFilterComparison(objects)
	pointers, err := comparison.findMissingPointers(ctx, c.basis.state, base, tips)
	return comparison, pointers, err
}

// listEarlierCommits returns the stored commits that the push builds on, replaces or repeats, and that of the default branch.
func (c lfsObjectCheck) listEarlierCommits(ctx context.Context) (commits []object.ID, _ error) {
	ids := slices.AppendSeq(append(c.graph.listExternalParents(), c.basis.state.GetHeadID()), maps.Keys(c.graph.parents))
	for _, update := range c.request.Updates {
		ids = append(ids, update.Old)
	}
	for batch := range slices.Chunk(object.SortIDs(slices.DeleteFunc(ids, object.ID.IsZero)), maxLookupBatchSize) {
		infos, err := c.basis.objects.Lookup(ctx, batch)
		if err != nil {
			return nil, err
		}
		for index, info := range infos {
			if info.Type == object.TypeCommit {
				commits = append(commits, batch[index])
			}
		}
	}
	return commits, nil
}

// MergedCommit is the result of merging one source.
type MergedCommit struct {
	CommitObjects
	OldTip, Source, NewTip object.ID
	// Gitattributes holds the blobs that the unstored trees name .gitattributes.
	Gitattributes []object.ID
	// HasLFSConfig means that one of the merged trees names a .lfsconfig.
	HasLFSConfig bool
	// BasisSlot, unless 0, is the slot of the state on which the merge was decided. Objects of later slots count as missing.
	BasisSlot uint64
}

// ListMissingPointerPaths returns a path for each Git LFS pointer without an object that merged.NewTip has
// under filter=lfs, unlike both merged commits. It returns nil if the repository allows such pointers.
func ListMissingPointerPaths(ctx context.Context, repo *repository.Repository, state *repostate.State, merged MergedCommit) (paths []string, _ error) {
	if state.MissingLFSObjects == repostate.AllowMissingLFS {
		return nil, nil
	}
	if usesLFS, err := merged.mayUseLFS(ctx, merged.Gitattributes, merged.HasLFSConfig); !usesLFS {
		return nil, err
	}
	comparison, tips := newFilterComparison(merged.CommitObjects), []object.ID{merged.NewTip}
	comparison.basisSlot = merged.BasisSlot
	pointers, err := comparison.findMissingPointers(ctx, state, merged.OldTip, tips)
	if len(pointers) == 0 {
		return nil, err
	}
	// Usually the source has such a pointer at the same path, which this shows without a walk of its whole tree.
	absentFromSource, err := comparison.findMissingPointers(ctx, state, merged.Source, tips)
	maps.DeleteFunc(pointers, func(id object.ID, _ missingPointer) bool { return !absentFromSource[id].isFiltered })
	if err = cmp.Or(err, comparison.removeInheritedPointers(ctx, pointers, []object.ID{merged.Source, merged.OldTip})); err != nil || len(pointers) == 0 {
		return nil, err
	}
	fresh := state
	if merged.BasisSlot == 0 { // The builder's state may predate an upload.
		fresh, err = repo.Log.ReadState(ctx, repolog.Fresh)
	}
	if err != nil || fresh.MissingLFSObjects == repostate.AllowMissingLFS {
		return nil, err
	}
	for _, pointer := range pointers {
		if !pointer.isStored(fresh) || pointer.isAddedAfter(fresh, merged.BasisSlot) {
			paths = append(paths, pointer.path)
		}
	}
	slices.Sort(paths)
	return paths, nil
}
