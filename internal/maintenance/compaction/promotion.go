package compaction

import (
	"context"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// initialSearchSegments times the objects of a segment is about 70 s of pushes at the fleet target.
	initialSearchSegments = 2
	searchGrowthFactor    = 4
)

// isPromotionDue reports whether the default branch of a repository with a backlog may reach objects that no segment holds.
func isPromotionDue(state *repostate.State) bool {
	head := state.GetHeadID()
	return state.Status == repostate.Active && !head.IsZero() && head != state.GetPromotedCommit() && !state.HasCondemnedPacks()
}

// promoteDefaultBranch copies into segments what the default branch reaches and no segment holds. It commits
// each segment, the oldest history first, so a crash loses the work of one. A promotion must be due in state.
// It ends early when the repository is no longer busy, since many instances then repack the backlog faster.
func (c *Compactor) promoteDefaultBranch(ctx context.Context, repo *repository.Repository, state *repostate.State) error {
	ctx = trace.WithCause(ctx, trace.CausePromotion)
	defer c.getPromotionClaim(repo.Name).startRenewal(ctx)()
	for {
		step := promotion{Compactor: c, repo: repo, state: state}
		if err := step.selectObjects(ctx); err != nil {
			return step.classifyReadError(ctx, err)
		}
		var err error
		if state, err = step.submitSegment(ctx); err != nil || step.isLast || !isPromotionDue(state) {
			return err
		}
		if isBusy, err := c.isBusy(ctx, repo, state); !isBusy {
			return err
		}
	}
}

// promotion adds one promoted segment.
type promotion struct {
	*Compactor
	repo  *repository.Repository
	state *repostate.State

	// view is state without the older part of its backlog.
	view *repostate.State
	// ids holds the objects of the segment, and byteCount estimates its size.
	ids       []object.ID
	byteCount int64
	// isLast means that no further segment is needed for the default branch of state.
	isLast bool
}

// errSegmentSelected ends a split after its first segment.
var errSegmentSelected = errors.New("the first segment is selected")

// needsNoCopy reports whether the objects of pack count as promoted. A fork must not store its source again.
func (p *promotion) needsNoCopy(pack *repostate.Pack) bool {
	return odb.IsOptimized(pack) || p.state.IsInherited(pack)
}

// classifyReadError disregards the merged packs, which a busy repository replaces all the time.
func (p *promotion) classifyReadError(ctx context.Context, err error) error {
	segments, _ := job.SplitPacks(p.state.Packs, p.needsNoCopy)
	return job.ClassifyReadError(ctx, p.repo, p.state, segments, err)
}

// selectObjects sets view, ids, byteCount and isLast. A lookup reads the index of every pack, and most branches
// are merged soon after their pushes. So it searches the newest packs first, and more whenever an object is absent.
func (p *promotion) selectObjects(ctx context.Context) error {
	memory, err := admission.Reserve(ctx, admission.Memory, repository.MaxReadMemory)
	if err != nil {
		return err
	}
	defer memory.Release()
	for objectCount := initialSearchSegments * p.queues.MaxSize.ObjectCount; ; objectCount *= searchGrowthFactor {
		p.view = p.omitOlderPacks(objectCount)
		if err := p.selectFromView(ctx); !errors.Is(err, odb.ErrNotFound) || len(p.view.Packs) == len(p.state.Packs) {
			return err
		}
	}
}

// omitOlderPacks returns a copy of state with the packs that need no copy, and with the newest others that have objectCount objects.
func (p *promotion) omitOlderPacks(objectCount int) *repostate.State {
	view := *p.state
	view.Packs = nil
	for _, pack := range slices.Backward(p.state.Packs) {
		if p.needsNoCopy(pack) {
			view.Packs = append(view.Packs, pack)
		} else if objectCount > 0 {
			view.Packs, objectCount = append(view.Packs, pack), objectCount-int(pack.ObjectCount)
		}
	}
	slices.Reverse(view.Packs)
	return &view
}

func (p *promotion) selectFromView(ctx context.Context) error {
	objects, limit := p.repo.OpenObjects(p.view), p.queues.GetSegmentLimit()
	return objects.Retry(ctx, func() error {
		candidates, err := p.findCandidates(ctx, objects)
		if err != nil {
			return err
		}
		storedBytes, inflatedBytes, err := measureObjects(ctx, candidates)
		if err != nil {
			return err
		}
		p.reportPendingBytes(p.repo.Name, storedBytes)
		p.byteCount = min(inflatedBytes, p.queues.MaxSize.ByteCount) // A delta whose base is not copied becomes whole.
		selectSegment := func(segment *reach.Set, isLast bool) (err error) {
			if p.ids, err = p.listObjectsWithoutCopy(ctx, segment); err == nil && len(p.ids) > 0 {
				err = errSegmentSelected
			}
			p.isLast = isLast
			return err
		}
		if candidates.Len() <= limit.ObjectCount && inflatedBytes <= limit.ByteCount {
			err = selectSegment(candidates, true)
		} else {
			err = repack.SplitObjects(ctx, objects, candidates, limit, selectSegment)
		}
		if errors.Is(err, errSegmentSelected) {
			return nil
		}
		return err
	})
}

// findCandidates returns what a client at the promoted commit would fetch from the default branch, except the objects that it would read from a segment.
func (p *promotion) findCandidates(ctx context.Context, objects *odb.View) (*reach.Set, error) {
	query := revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{p.state.GetHeadID()}}}
	if promoted := p.state.GetPromotedCommit(); !promoted.IsZero() {
		query.Haves = []object.ID{promoted}
	}
	fetched, err := revwalk.NewWalker(objects).SelectObjects(ctx, query)
	if err != nil {
		return nil, err
	}
	selection, err := fetched.Objects.GetSelection(nil)
	if err != nil {
		return nil, err
	}
	packs, locations := selection.Reader.Packs, roaring.New()
	for ordinal, pack := range packs.All() {
		if !p.needsNoCopy(pack) {
			locations.AddRange(uint64(packs.GetStart(ordinal)), uint64(packs.GetStart(ordinal+1)))
		}
	}
	return fetched.Objects.Select(locations), nil
}

// listObjectsWithoutCopy covers the small segments and the inherited packs, which a reader may search after a merged pack.
func (p *promotion) listObjectsWithoutCopy(ctx context.Context, candidates *reach.Set) (missingIDs []object.ID, _ error) {
	ids, err := candidates.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	view := *p.state
	view.Packs, _ = job.SplitPacks(view.Packs, p.needsNoCopy)
	holders := p.repo.OpenObjects(&view)
	var locations []packlist.Location
	err = holders.RetryOnSamePacks(ctx, func() (err error) { // View.Lookup may move to all live packs.
		locations, err = holders.GetReader().Locator.LocateAll(ctx, ids)
		return err
	})
	for index, at := range locations {
		if at == packlist.NoLocation {
			missingIDs = append(missingIDs, ids[index])
		}
	}
	return missingIDs, err
}

func measureObjects(ctx context.Context, objects *reach.Set) (storedBytes, inflatedBytes int64, _ error) {
	selection, err := objects.GetSelection(nil)
	if err != nil {
		return 0, 0, err
	}
	err = selection.Reader.VisitRows(ctx, selection.Members, func(_ packlist.Location, row *storedpack.Row) error {
		storedBytes, inflatedBytes = storedBytes+row.EstimateLength(), inflatedBytes+row.Size
		return nil
	})
	return storedBytes, inflatedBytes, err
}

// submitSegment returns the state after the slot that accepted the promotion.
func (p *promotion) submitSegment(ctx context.Context) (*repostate.State, error) {
	head := p.state.GetHeadID()
	operation := repostate.Operation{ValidatedAt: p.state.Slot, Promote: &repostate.Promote{Commit: p.state.GetPromotedCommit()}}
	if p.isLast {
		operation.Promote.Commit = head
	}
	if len(p.ids) == 0 {
		result, err := job.SubmitUpload(ctx, p.repo, operation, nil)
		return result.State, err
	}
	size := buildqueue.Size{ObjectCount: len(p.ids), ByteCount: p.byteCount}
	queue := p.queues.ChooseQueue(size, true)
	output, err := queue.BuildPack(ctx, size, func() (*repack.Result, error) {
		options := queue.GetRepackOptions(p.state.Format)
		options.Tips = []object.ID{head}
		return repack.OptimizeObjects(ctx, p.repo.OpenObjects(p.view), p.ids, options)
	})
	if err != nil {
		return nil, p.classifyReadError(ctx, err)
	}
	defer output.Close()
	p.Counters.WrittenBytes.Add(output.Pack.Size)
	result, err := p.SubmitDurable(ctx, p.repo, operation, output, false)
	return result.State, err
}
