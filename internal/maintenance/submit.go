package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// actor is the Operation.Actor of every operation that this package submits.
const actor = "maintenance"

// errSuperseded reports that a concurrent operation made a step pointless or invalid.
var errSuperseded = errors.New("superseded by a concurrent operation")

func ignoreSuperseded(err error) error {
	if errors.Is(err, errSuperseded) {
		return nil
	}
	return err
}

// submitUpload commits operation. Its output, which may be nil, is stored under uploads/.
func submitUpload(ctx context.Context, repo *repository.Repository, operation repostate.Operation, output *repack.Result) (repolog.Result, error) {
	if operation.Actor = actor; output == nil {
		return checkVerdict(repo.Committer.CommitUpload(ctx, commit.Upload{Operation: operation}))
	}
	return checkVerdict(submitUnlessOutdated(ctx, repo, commit.Upload{Operation: operation}, output))
}

// submitDurable commits operation, and stores its output under packs/. Sweeps do
// not list that prefix, so they would miss an output that a crash orphans before
// its announcement. A due marker covers that time, unless the repository isMarked already.
func (m *Maintainer) submitDurable(
	ctx context.Context, repo *repository.Repository, operation repostate.Operation, output *repack.Result, isMarked bool,
) (repolog.Result, error) {
	operation.Actor = actor
	if isMarked {
		return checkVerdict(submitUnlessOutdated(ctx, repo, commit.Upload{Operation: operation, IsDurable: true}, output))
	}
	markerKey, err := m.putGuardMarker(ctx, repo)
	if err != nil {
		return repolog.Result{}, err
	}
	result, err := submitUnlessOutdated(ctx, repo, commit.Upload{Operation: operation, IsDurable: true}, output)
	if ignoreSuperseded(err) == nil {
		err = cmp.Or(m.options.Store.Delete(ctx, markerKey), err)
	}
	return checkVerdict(result, err)
}

func checkVerdict(result repolog.Result, err error) (repolog.Result, error) {
	switch {
	case err != nil || result.Verdict.IsAccepted():
		return result, err
	case result.Verdict.Code == repostate.Invalid:
		return result, fmt.Errorf("slot %d rejected the operation: %s", result.Slot, result.Verdict.Message)
	default:
		return result, fmt.Errorf("%w: %s", errSuperseded, result.Verdict.Message)
	}
}

// submitFinal commits an operation whose consequences this collection handles,
// and notes its announcement for deletion at the end.
func (c *collection) submitFinal(ctx context.Context, repo *repository.Repository, operation repostate.Operation) error {
	if c.policy.DryRun {
		return nil
	}
	result, err := submitUpload(ctx, repo, operation, nil)
	if err == nil && repo.Name != c.repository.Name { // deleteKeys marks only this collection's own log.
		err = PutHeadMarker(ctx, c.options.Store, repo.Name, result.State.GetPosition())
	}
	if err == nil {
		c.obsoleteManifestKeys = append(c.obsoleteManifestKeys, result.UploadKey)
	}
	return err
}

// submitObjects commits operation, validated on state, with a pack of the objects with the given IDs.
// sources, unless empty, holds all of them. The pack then keeps the deltas and change lists of sources, if those are intact.
func (c *collection) submitObjects(ctx context.Context, state *repostate.State, ids []object.ID, operation repostate.Operation, sources ...*repostate.Pack) (repolog.Result, error) {
	if operation.ValidatedAt = state.Slot; len(ids) == 0 {
		return submitUpload(ctx, c.repository, operation, nil)
	}
	queue := c.queues.largeRepacks
	if len(ids) > queue.maxObjectCount {
		return repolog.Result{}, fmt.Errorf("%d objects must be rewritten, and the memory limit of %d bytes allows %d",
			len(ids), c.options.MemoryLimit, queue.maxObjectCount)
	}
	output, err := queue.buildPack(ctx, jobSize{max(len(ids), sumObjectCounts(sources)), min(sumSizes(state.Packs), maxSegmentSize)}, func() (_ *repack.Result, err error) {
		options := c.getRepackOptions(state, queue)
		if options.Tips, err = listTips(ctx, c.repository, state); err != nil {
			return nil, err
		}
		if subset := options; len(sources) > 0 {
			subset.KeptIDs = ids
			if output, err := repack.OptimizePacks(ctx, c.repository.OpenObjects(state), sources, subset); !odb.NeedsOtherPack(err) {
				return output, err
			}
		}
		return repack.OptimizeObjects(ctx, c.repository.OpenObjects(state), ids, options)
	})
	if err != nil {
		return repolog.Result{}, classifyReadError(ctx, c.repository, state, state.Packs, err)
	}
	defer output.Close()
	c.stats.writtenBytes.Add(output.Pack.Size)
	return c.submitDurable(ctx, c.repository, operation, output, slices.ContainsFunc(c.dueMarkers, c.isMarkerDue))
}
