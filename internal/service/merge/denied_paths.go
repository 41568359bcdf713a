package merge

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const deniedPathReason = "the merge would change paths that the credential's limit deny-path forbids"

// applyWithinLimits is applyMethod, but skips a source whose merge gives a denied path new content.
func (b *batch) applyWithinLimits(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (mergedTree, error) {
	oldTip, oldHead := b.tip, b.head
	merged, err := b.applyMethod(ctx, request, source)
	if err != nil || len(request.DeniedPaths) == 0 || merged.status != repostate.Merged {
		return merged, err
	}
	paths, err := b.listDeniedChanges(ctx, request.DeniedPaths, oldHead.tree, source.Commit)
	if len(paths) > 0 {
		b.tip, b.head = oldTip, oldHead
		merged = mergedTree{status: repostate.Conflict, Conflict: Conflict{Paths: paths, Reason: deniedPathReason}}
	}
	return merged, err
}

func (b *batch) listDeniedChanges(ctx context.Context, patterns []string, oldTree, source object.ID) ([]string, error) {
	theirs, err := b.readHead(ctx, source)
	if err != nil {
		return nil, err
	}
	readTree := func(ctx context.Context, id object.ID) (object.Type, []byte, error) {
		entries, err := b.stage.Stage.ReadTree(ctx, id) // The comparison retains no tree, and has its own limits.
		return object.TypeTree, object.EncodeTree(entries), err
	}
	return ingest.ListMergedChanges(ctx, b.objects.GetFormat(), patterns, readTree, oldTree, theirs.tree, b.head.tree)
}
