package ingest

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// invalidGitmodules lists the admitted blobs that a tree names .gitmodules, directly and in its new subtrees.
type invalidGitmodules struct{ direct, nested []object.ID }

// commitComparison compares the admitted .gitmodules blobs of commits with those of their parents.
type commitComparison struct {
	*inheritedGitmodules
	isNewTree   map[object.ID]bool
	blobsByTree map[object.ID]invalidGitmodules
}

// checkNewCommits rejects a commit whose new trees have an admitted blob that its own parents lack.
func (s *inheritedGitmodules) checkNewCommits(ctx context.Context) error {
	if len(s.admitted) == 0 || s.request.OnMalformedObject != nil {
		return nil
	}
	var received []object.ID
	for _, entry := range s.received.getEntries() {
		if entry.Type == object.TypeCommit || entry.Type == object.TypeTree {
			received = append(received, entry.ID)
		}
	}
	added, err := s.basis.selectNewObjects(ctx, received)
	if err != nil {
		return err
	}
	comparison := commitComparison{inheritedGitmodules: s, isNewTree: map[object.ID]bool{}, blobsByTree: map[object.ID]invalidGitmodules{}}
	var commits []object.ID
	for _, id := range added {
		if _, isCommit := s.graph.parents[id]; isCommit {
			commits = append(commits, id)
		} else {
			comparison.isNewTree[id] = true
		}
	}
	for _, id := range commits {
		if err := comparison.checkCommit(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// checkCommit lets a file move between subdirectories, but not to the root directory, where git reads it.
func (c *commitComparison) checkCommit(ctx context.Context, id object.ID) error {
	own, err := c.listCommitBlobs(ctx, id)
	if err != nil || len(own.direct)+len(own.nested) == 0 {
		return err
	}
	var inherited invalidGitmodules
	for _, parent := range c.graph.parents[id] {
		blobs, err := c.listCommitBlobs(ctx, parent)
		if err != nil {
			return err
		}
		inherited.direct, inherited.nested = append(inherited.direct, blobs.direct...), append(inherited.nested, blobs.nested...)
	}
	for _, blob := range own.direct {
		if !slices.Contains(inherited.direct, blob) {
			return c.admitted[blob]
		}
	}
	search := c.reader.newGitmodulesSearch(c.graph.parents[id])
	for _, blob := range own.nested {
		if slices.Contains(inherited.nested, blob) {
			continue
		}
		if found, err := search.findBlob(ctx, blob); !found {
			return cmp.Or(err, c.admitted[blob])
		}
	}
	return nil
}

func (c *commitComparison) listCommitBlobs(ctx context.Context, id object.ID) (invalidGitmodules, error) {
	treeID, err := c.reader.readRootTreeID(ctx, id)
	if err != nil {
		return invalidGitmodules{}, err
	}
	return c.listTreeBlobs(ctx, treeID)
}

// listTreeBlobs requires checkTreeDepth to have passed, which bounds its recursion.
func (c *commitComparison) listTreeBlobs(ctx context.Context, id object.ID) (blobs invalidGitmodules, err error) {
	if known, found := c.blobsByTree[id]; found {
		return known, nil
	}
	_, content, err := c.reader.readObject(ctx, id)
	if err != nil {
		return blobs, err
	}
	var subtrees []object.ID
	// An error only hides the entries that follow the fault of a malformed tree.
	_ = object.ValidateAndVisitChanges(c.request.Format, object.TypeTree, content, nil, func(entryID object.ID, _ object.Type) error {
		if c.isNewTree[entryID] {
			subtrees = append(subtrees, entryID)
		}
		return nil
	}, func(blob object.ID) {
		if c.admitted[blob] != nil {
			blobs.direct = append(blobs.direct, blob)
		}
	})
	for _, subtree := range object.SortIDs(subtrees) {
		found, err := c.listTreeBlobs(ctx, subtree)
		if err != nil {
			return blobs, err
		}
		blobs.nested = append(append(blobs.nested, found.direct...), found.nested...)
	}
	blobs.nested = object.SortIDs(blobs.nested)
	c.blobsByTree[id] = blobs
	return blobs, nil
}
