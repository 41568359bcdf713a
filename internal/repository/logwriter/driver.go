package logwriter

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// driver executes the actions of a commitpolicy.Policy. One goroutine owns it. Store
// requests run in tasks, which pass their results to that goroutine as events.
type driver struct {
	*Writer
	// events ends with the driver, so a task that outlives it changes nothing.
	events *eventQueue
	// queue outlives policy, so that a failed request discards no manifest.
	queue  uploadQueue
	policy commitpolicy.Policy
	// failure is the first error of an action of policy.
	failure error
	// extendingSlot is the last slot that was proposed to extend the timeouts before a slow one.
	extendingSlot uint64
	// lostSlowSlotDuration is how long the last slow slot took if it lost its race, and otherwise 0.
	lostSlowSlotDuration time.Duration
}

func (w *Writer) newDriver() *driver {
	return &driver{Writer: w, queue: newUploadQueue(w), events: newEventQueue()}
}

// runPolicy runs a new policy until it stops or one of its actions fails.
func (d *driver) runPolicy(ctx context.Context) error {
	d.policy, d.failure = d.client.newPolicy(d.store.GetProfile()), nil
	for ctx.Err() == nil {
		d.events.runPending()
		if d.failure != nil {
			return d.failure
		}
		current, changed := d.log.WatchPosition()
		d.queue.advanceTo(current.State)
		switch action := d.policy.ChooseAction(d.newObservation(current)); action.Kind {
		case commitpolicy.Stop:
			return nil
		case commitpolicy.Wait:
			d.events.waitUntil(ctx, action.Until, changed)
		case commitpolicy.ReadManifests:
			d.startManifestReads(ctx)
		case commitpolicy.Write:
			d.startWrite(ctx, action, current.State)
		default:
			d.startAction(ctx, action, current.State)
		}
	}
	return ctx.Err()
}

func (d *driver) newObservation(current Position) *commitpolicy.Observation {
	state, queue := current.State, d.queue.describe()
	queue.IsThrottled = len(queue.Unread) > 0 && d.client.manifestReads.IsThrottled(keys.GetPrefix(keys.UploadsRoot, d.name))
	readBackDuration := d.log.GetReadBackDuration()
	if state.IsUncontested {
		readBackDuration = 0
	}
	return &commitpolicy.Observation{
		Now: time.Now(), Latency: d.client.process.GetLatency(), Backlog: d.describeBacklog(), Queue: queue,
		ProbesDelayWrites: d.store.GetProfile().LocksKeys, ListingsAreSerial: d.store.GetProfile().SerializesListings, Jitter: d.getJitter(state.Slot),
		ReadBackDuration: readBackDuration, UsesExclusivePeriods: d.usesExclusivePeriods(), IsStoreOverloaded: d.client.process.IsStoreOverloaded(),
		Log: commitpolicy.Log{
			Slot: state.Slot, Head: current.Head, Mark: getMark(current), IsOwn: state.WriterID == d.writerID, BatchSize: int(d.lastBatchSize.Load()),
			WrittenAt: current.WrittenAt, FreshAt: current.FreshAt, ReadAt: current.ReadAt, ColdPushAt: loadTime(&d.signs.coldPushAt),
			DecidedCount: state.CountDecidedUploads(), IsUncontested: state.IsUncontested, EmptySlotCount: int(state.EmptySlotCount),
		},
	}
}

// getJitter returns commitpolicy.Observation.Jitter for slot.
func (d *driver) getJitter(slot uint64) float64 {
	if !d.store.GetProfile().LocksKeys {
		return 0
	}
	return rand.New(rand.NewPCG(d.writerID, slot)).Float64()
}

// startWrite plans the batch of action after the read-back of the slot of state, so that it includes the uploads that are found meanwhile.
func (d *driver) startWrite(ctx context.Context, action *commitpolicy.Action, state *repostate.State) {
	if d.log.GetReadBackDuration() == 0 {
		d.startAction(ctx, action, state)
		return
	}
	policy := d.policy
	d.client.process.StartTask(func(context.Context) {
		err := d.log.AwaitFinalPredecessor(ctx, state.Slot)
		d.events.post(func() {
			switch {
			case policy != d.policy:
			case err == nil && d.getState().Slot == state.Slot:
				d.startAction(ctx, action, state)
			default:
				d.handleResult(policy, action, commitpolicy.Result{}, err)
			}
		})
	})
}

// handleResult ignores the action of an earlier policy.
func (d *driver) handleResult(policy commitpolicy.Policy, action *commitpolicy.Action, result commitpolicy.Result, err error) {
	if policy == d.policy {
		result.EndedAt, d.failure = time.Now(), cmp.Or(d.failure, err)
		policy.HandleResult(action, result)
	}
}

func (d *driver) startAction(ctx context.Context, action *commitpolicy.Action, state *repostate.State) {
	var planned batch
	if action.Kind == commitpolicy.Write {
		planned = d.planBatch(action, state)
	}
	if action.Kind == commitpolicy.Rank || action.Kind == commitpolicy.List {
		d.log.PrepareAppend(max(state.Slot, d.proposedSlot.Load()) + 1)
	}
	policy, startedAt := d.policy, time.Now()
	// Others wait for writes and reads of slots, so those do not end with ctx.
	d.client.process.StartTask(func(clientContext context.Context) {
		var result commitpolicy.Result
		var err error
		switch action.Kind {
		case commitpolicy.Write:
			result.IsWon, err = d.proposeSlot(clientContext, state, planned)
		case commitpolicy.Probe:
			err = d.log.ProbeSlot(clientContext, action.Slot)
		case commitpolicy.Rank:
			result.Ranking, err = d.rankUploads(ctx, action)
		case commitpolicy.List:
			err = d.listRanges(ctx, action, func(count int) { result.FoundCount += count })
		default:
			err = d.log.ReadNewerSlots(ctx)
		}
		d.events.post(func() {
			d.handleBatchResult(planned, result.IsWon, time.Since(startedAt))
			d.handleResult(policy, action, result, err)
		})
	})
}

func (d *driver) rankUploads(ctx context.Context, action *commitpolicy.Action) (commitpolicy.Ranking, error) {
	handlePage, listedAt := d.watchListing(action.Ranges[0]), time.Now()
	page, err := d.listFirstUploads(ctx, action.Ranges[0], action.MaxCount) // Tuning.RankingTimeout covers a slow one.
	if err != nil {
		return commitpolicy.Ranking{}, fmt.Errorf("list first uploads of %s: %w", d.name, err)
	}
	handlePage(page)
	candidates := d.selectCandidates(page.Objects, listedAt)
	ranking := commitpolicy.Ranking{Rank: len(candidates), IsTruncated: page.NextPageToken != ""}
	if index := slices.IndexFunc(candidates, d.isOwnUpload); index >= 0 {
		ranking.Rank, ranking.IsOwnListed = index, true
	}
	d.enqueueUploads(candidates, func(int) {})
	return ranking, nil
}

// listRanges calls onFound, on the driver's goroutine, with the number of new uploads in each page.
func (d *driver) listRanges(ctx context.Context, action *commitpolicy.Action, onFound func(count int)) error {
	if action.IsOverlapping || action.IsBacklogged {
		ctx = objstore.DisableHedging(ctx)
	}
	var group errgroup.Group
	handlePage, listedAt := d.watchListing(action.Ranges[0]), time.Now()
	for index, query := range newUploadsQueries(d.name, action.Ranges, action.IncludesShards) {
		group.Go(func() error {
			for page, err := range objstore.ListPages(ctx, d.store, query) {
				if err != nil {
					return fmt.Errorf("list uploads of %s: %w", d.name, err)
				}
				if index == 0 {
					handlePage(page)
				}
				d.enqueueUploads(d.selectCandidates(page.Objects, listedAt), onFound)
				if d.hasForeignBatchFrom(action.Slot) { // Further pages would only delay the listings of its writer.
					break
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// hasForeignBatchFrom reports whether the last slot is another combiner's batch, and not before firstSlot.
func (d *driver) hasForeignBatchFrom(firstSlot uint64) bool {
	state := d.getState()
	return state.Slot >= firstSlot && state.Combining && !state.IsTakeover && state.WriterID != d.writerID
}

func (d *driver) enqueueUploads(candidates []listedUpload, onFound func(count int)) {
	foreign := slices.DeleteFunc(candidates, d.isOwnUpload)
	d.events.post(func() { onFound(d.queue.addUploads(foreign)) })
}

func (d *driver) startManifestReads(ctx context.Context) {
	for _, candidate := range d.queue.beginReads() {
		d.client.process.StartTask(func(context.Context) {
			startedAt := time.Now()
			proposal, err := d.adoptUpload(ctx, candidate)
			if isUnreadable(err) {
				d.client.options.Logger.WarnContext(ctx, "skipping unreadable upload", "error", err)
			}
			d.events.post(func() { d.queue.endRead(candidate, proposal, time.Since(startedAt), err) })
		})
	}
}
