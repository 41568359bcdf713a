package merge

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const missingPointerReason = "the merge would put pointers under filter=lfs whose Git LFS objects the repository lacks"

// findPointerConflict checks the merge of source, which has moved the tip from oldTip. The result has no
// paths unless that breaks the checkout of a Git LFS file.
func (b *batch) findPointerConflict(ctx context.Context, oldTip, source object.ID) (Conflict, error) {
	if !b.stage.IsAdded(b.head.tree) { // A stored commit has that tree.
		return Conflict{}, nil
	}
	paths, err := ingest.ListMissingPointerPaths(ctx, b.target.repo, b.target.state, ingest.MergedCommit{
		CommitObjects: ingest.CommitObjects{Format: b.objects.GetFormat(), Stored: b.objects, IsUnstored: b.stage.IsAdded, ReadObject: b.stage.ReadObject, ReadUnstoredBlob: b.stage.Stage.ReadBlob},
		OldTip:        oldTip, Source: source, NewTip: b.tip, Gitattributes: slices.Collect(maps.Keys(b.stage.gitattributes)), HasLFSConfig: b.stage.hasLFSConfig,
		BasisSlot: b.basisSlot,
	})
	return Conflict{Paths: paths, Reason: missingPointerReason}, err
}
