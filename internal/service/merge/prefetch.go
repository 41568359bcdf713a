package merge

import (
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// readAheadUploads loads at most maxSourceUploadCount uploads of one source, and maxUploadCount in all.
const (
	maxSourceUploadCount = 16
	maxUploadCount       = 2 * MaxSourceCount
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
	m.readAheadUploads(ctx, sources...)
	merges, err := m.estimateMergeTrees(ctx, tip, sources)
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

// readAheadUploads starts to load the commits and trees of the last pushes of each of sources, which a walk would find one after another.
func (m *commitMerger) readAheadUploads(ctx context.Context, sources ...object.ID) {
	if !m.objects.GetReader().Packs.HasIndex() {
		return
	}
	var uploads []*repostate.Pack
	for index := range sources {
		uploads = append(uploads, m.uploads.ListRefUploads(storedpack.GetKey(&sources[index]), min(maxSourceUploadCount, maxUploadCount/len(sources)))...)
	}
	m.objects.ReadAheadUploads(ctx, uploads, nil, false)
}

// estimateMergeTrees is revwalk.Walker.EstimateMergeTrees. It walks the history of tip only for the sources without a fork point.
func (m *commitMerger) estimateMergeTrees(ctx context.Context, tip object.ID, sources []object.ID) (merges []revwalk.MergeTrees, _ error) {
	forkPoints := make([]*forkPoint, len(sources))
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, source := range sources {
		group.Go(panicguard.Wrap(func() (err error) {
			forkPoints[index], err = m.recent.findForkPoint(ctx, source)
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var otherSources, triples []object.ID
	for index, found := range forkPoints {
		if found == nil {
			otherSources = append(otherSources, sources[index])
		} else {
			triples = append(triples, found.base, tip, sources[index])
		}
	}
	commits, err := m.objects.ReadCommits(ctx, triples, 0)
	for triple := range slices.Chunk(commits, 3) {
		merges = append(merges, revwalk.MergeTrees{Base: triple[0][0].Tree, Ours: triple[1][0].Tree, Theirs: triple[2][0].Tree})
	}
	if err != nil || len(otherSources) == 0 {
		return merges, err
	}
	otherMerges, err := m.walker.EstimateMergeTrees(ctx, tip, otherSources)
	return append(merges, otherMerges...), err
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
