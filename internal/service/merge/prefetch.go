package merge

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// prefetchSources merges the tree of each source by itself and at the same time. That loads nearly all that the merges
// read, which then run one after another. The merge that needs a read which failed, or found no memory, repeats it.
func (m *commitMerger) prefetchSources(ctx context.Context, tip object.ID, requests []*repostate.MergeRequest) {
	var sources []object.ID
	for _, request := range requests {
		for _, source := range request.Sources {
			sources = append(sources, source.Commit)
		}
	}
	merges, err := m.walker.EstimateMergeTrees(ctx, tip, sources)
	if err != nil || m.chargeCommitGraph() != nil {
		return
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for _, trees := range merges {
		group.Go(panicguard.Wrap(func() error {
			stage := newMeteredStage(m.objects, m.stage.memory)
			input := treemerge.Input{Base: trees.Base, Ours: trees.Ours, Theirs: trees.Theirs, Checkout: trees.Ours}
			_, err := treemerge.MergeTrees(ctx, blobPrefetcher{stage, m.objects}, input)
			stage.memory.refundMemory(stage.chargedBytes)
			return err
		}))
	}
	_ = group.Wait()
}

// blobPrefetcher makes a merge load its blobs into the cache, and neither hold nor compare them.
type blobPrefetcher struct {
	*meteredStage
	objects *odb.View
}

func (p blobPrefetcher) ReadBlob(ctx context.Context, id object.ID, _ int64) (content []byte, isWithinLimit bool, err error) {
	return nil, true, p.objects.Prefetch(ctx, []object.ID{id})
}

// OpenBlob ends the prefetch, because the search for similar files would take as long as in the merge.
func (blobPrefetcher) OpenBlob(context.Context, object.ID) (io.ReadCloser, error) {
	return nil, errors.ErrUnsupported
}
