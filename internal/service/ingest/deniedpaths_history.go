package ingest

import (
	"cmp"
	"context"
	"maps"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// maxMergeBaseDepth bounds the nested merges of merge bases whose denied entries differ.
const maxMergeBaseDepth = 16

// deniedPathHistory walks the stored and the new commits, and merges their denied entries.
type deniedPathHistory struct {
	*deniedPathDiffer
	// newCommits holds the parents of each commit that may be unstored.
	newCommits map[object.ID][]object.ID
	openWalker func() *revwalk.Walker
	// walker is nil until the first walk, which a usual push does not need.
	walker *revwalk.Walker
}

// runWalk calls walk with a Walker that has newCommits, and charges its visits.
func (h *deniedPathHistory) runWalk(ctx context.Context, walk func(*revwalk.Walker) error) error {
	if h.walker == nil {
		walker := h.openWalker()
		for id, parents := range h.newCommits {
			commit, err := h.readCommit(ctx, id)
			if err != nil {
				return err
			}
			commit.Parents = parents
			walker.AddUnstoredCommit(id, commit)
		}
		h.walker = walker
	}
	earlierVisitCount := h.walker.CountVisits()
	if err := walk(h.walker); err != nil {
		return err
	}
	return h.chargeWork(int64(h.walker.CountVisits()-earlierVisitCount) * commitVisitCost)
}

func (h *deniedPathHistory) findMergeBases(ctx context.Context, ours, theirs []object.ID) (bases []object.ID, err error) {
	if len(ours) == 0 || len(theirs) == 0 {
		return nil, nil
	}
	err = h.runWalk(ctx, func(walker *revwalk.Walker) (err error) {
		bases, err = walker.FindMergeBasesOfSets(ctx, ours, theirs)
		return err
	})
	return bases, err
}

func (h *deniedPathHistory) isAncestor(ctx context.Context, ancestor object.ID, descendants []object.ID) (isFound bool, err error) {
	err = h.runWalk(ctx, func(walker *revwalk.Walker) (err error) {
		isFound, err = walker.IsAncestor(ctx, ancestor, descendants...)
		return err
	})
	return isFound && err == nil, err
}

// listCommitsExcluding is that of revwalk.Walker. Without tips, it reads nothing.
func (h *deniedPathHistory) listCommitsExcluding(ctx context.Context, tips, excluded []object.ID) (commits []*revwalk.Commit, err error) {
	if len(tips) == 0 {
		return nil, nil
	}
	err = h.runWalk(ctx, func(walker *revwalk.Walker) (err error) {
		commits, err = walker.ListCommitsExcluding(ctx, tips, excluded)
		return err
	})
	return commits, err
}

// listBaseVersions returns the versions, relative to the commit reference, of the merge of all merge bases of ours and theirs.
func (h *deniedPathHistory) listBaseVersions(ctx context.Context, reference object.ID, ours, theirs []object.ID, depth int) (entryVersions, error) {
	if depth > maxMergeBaseDepth {
		return nil, errPathCheckTooLarge
	}
	bases, err := h.findMergeBases(ctx, ours, theirs)
	if err != nil {
		return nil, err
	}
	return h.mergeVersions(ctx, reference, bases, depth)
}

// mergeVersions merges the denied entries of commits as git merges several merge bases, and returns
// their versions relative to the commit reference. Without commits, the result has no files.
func (h *deniedPathHistory) mergeVersions(ctx context.Context, reference object.ID, commits []object.ID, depth int) (entryVersions, error) {
	merged, err := h.listVersions(ctx, reference, cmp.Or(commits...))
	for index := 1; index < len(commits) && err == nil; index++ {
		var theirs, base entryVersions
		if theirs, err = h.listVersions(ctx, reference, commits[index]); err != nil || maps.Equal(merged, theirs) {
			continue
		}
		if base, err = h.listBaseVersions(ctx, reference, commits[:index], commits[index:index+1], depth+1); err == nil {
			merged = mergeThreeWay(base, merged, theirs)
		}
		err = cmp.Or(err, h.chargeVersions(merged))
	}
	return merged, err
}

func mergeThreeWay(base, ours, theirs entryVersions) entryVersions {
	merged := entryVersions{}
	for _, side := range []entryVersions{ours, theirs} {
		for path := range side {
			version := ours[path]
			switch {
			case theirs[path] == version || theirs[path] == base[path]:
			case version == base[path]:
				version = theirs[path]
			default:
				version = entryVersion{differs: true, hasConflict: true}
			}
			if version.differs {
				merged[path] = version
			}
		}
	}
	return merged
}
