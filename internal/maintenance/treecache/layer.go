package treecache

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// minClaimedLayerBytes is the size from which a build may outlast the interval between two refreshes.
	minClaimedLayerBytes = 4 << 20
	maxLayerPackBytes    = 256 << 20
	// The objects of former values of the default branch take up to 1/layerHistoryShare of the live bytes, and maxLayerHistoryBytes.
	layerHistoryShare    = 8
	maxLayerHistoryBytes = 64 << 20
	layerContentMemory   = 16 << 20
)

// addLayer builds and commits the layer of plan. It first claims a large one, so that
// the next refreshes stack on it, and an unreadable one, so that only one of its readers builds it. After a crash, the claim expires.
func (r *cacheRefresh) addLayer(ctx context.Context, plan *layers.Plan) error {
	if !plan.IsBase() && plan.EstimatedBytes < minClaimedLayerBytes && r.unreadableKey == "" {
		return r.buildLayer(ctx, plan)
	}
	if !r.isQuiet {
		if err := r.claimLayer(ctx, plan); err != nil {
			return err
		}
	}
	return r.GuardWrites(ctx, r.repo, func() error { return job.IgnoreSuperseded(r.buildLayer(ctx, plan)) })
}

// claimLayer keeps the packs of the replaced layers in the claim, so that readers have a whole tree cache during the build.
func (r *cacheRefresh) claimLayer(ctx context.Context, plan *layers.Plan) (err error) {
	claim := plan.Layer
	claim.IsMerging = len(plan.Merged) > 0
	if claim.IsMerging && job.SumSizes(r.state.HeadHistory.Uploads) < minClaimedLayerBytes {
		if claim.Packs, err = r.buildPacks(ctx, plan.NewIncrement()); err != nil {
			return job.ClassifyReadError(ctx, r.repo, r.state, nil, err)
		}
	}
	for _, merged := range slices.Backward(plan.Merged) {
		claim.Packs = append(claim.Packs, merged.Packs...)
	}
	return r.submit(ctx, plan.NewOperation(&claim))
}

// buildLayer leaves the claim of a layer that is too large, which delays the next attempt.
func (r *cacheRefresh) buildLayer(ctx context.Context, plan *layers.Plan) (err error) {
	layer := plan.Layer
	layer.Packs, err = r.buildPacks(ctx, plan)
	switch {
	case errors.Is(err, layers.ErrTooLarge) && r.isQuiet:
		return r.removeReplacedLayers(ctx, plan)
	case errors.Is(err, layers.ErrTooLarge), errors.Is(err, job.ErrSuperseded):
		return nil
	case err != nil:
		return job.ClassifyReadError(ctx, r.repo, r.state, nil, err)
	}
	return r.submit(ctx, plan.NewOperation(&layer))
}

// buildPacks stores the packs of the layer of plan.
func (r *cacheRefresh) buildPacks(ctx context.Context, plan *layers.Plan) (packs []*repostate.Pack, err error) {
	objects := r.repo.OpenHeadObjects(r.state)
	objects.ReadAheadCommit(ctx, plan.Layer.Commit)
	options := layers.Options{
		Options:         repack.Options{Format: r.state.Format, Concurrency: r.ThreadCount, MemoryLimit: layerContentMemory, SpoolDirectory: r.SpoolDirectory},
		MaxBytes:        min(r.getMaxBytes(), admission.GetMaxAmount(ctx, admission.Disk)/4*3),
		MaxPackBytes:    min(maxLayerPackBytes, admission.GetMaxAmount(ctx, admission.Disk)/4),
		MaxHistoryBytes: min(job.SumSizes(r.state.Packs)/layerHistoryShare, r.getMaxBytes()/layerHistoryShare, maxLayerHistoryBytes),
		OmitsLargeBlobs: objects.GetReader().Packs.HasWarmIndex(),
	}
	if plan.IsBase() {
		options.DeltaSource = r.repo.OpenObjects(r.state)
	}
	err = layers.Build(ctx, objects, plan, options, func(output *repack.Result) error {
		packs = append(packs, output.Pack)
		return r.storePack(ctx, output.Pack, output.NewReader())
	})
	return packs, err
}

// storePack sets the Key and Base of pack.
func (r *cacheRefresh) storePack(ctx context.Context, pack *repostate.Pack, content *io.SectionReader) error {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	pack.Base = r.repo.Log.NewCursor().State.Slot
	pack.Key = keys.GetPackKey(r.repo.Name, pack.Base, [sha256.Size]byte(hasher.Sum(nil)))
	if err := job.PutUnlessOutdated(ctx, r.Store, r.repo, r.state.Slot, pack.Key, content); err != nil {
		return err
	}
	r.repo.SeedCache(pack, content)
	return nil
}
