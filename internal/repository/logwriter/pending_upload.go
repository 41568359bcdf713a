package logwriter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxShardRequestAge keeps the last slot of a load that has ended from sharding the next burst.
	maxShardRequestAge = 2 * time.Second
	// maxShardedSize keeps multipart uploads in shard 0, where collection aborts the abandoned ones.
	maxShardedSize = 1 << 20
	// maxConcurrentUploads bounds the small uploads that already have a key when the store begins to throttle. Their windows close while they are retried.
	maxConcurrentUploads = 64
)

// minSlotPeriod is the shortest time between two listings of a combiner, and so between its batches.
const minSlotPeriod roundTrips = 0.25

// spareSlotCount is the number of unseen slots for which a window needs no extension.
const spareSlotCount roundTrips = 4

// ErrExpired reports that every slot of an upload's window was written without it.
var ErrExpired = errors.New("upload expired")

// pendingUpload is an upload of this Log that waits for its verdict.
type pendingUpload struct {
	key          string
	proposal     repostate.Proposal
	manifestSize int
	// storedAt is zero until the upload is stored. Only then may this Log propose it.
	storedAt time.Time
	// packSource is nil unless this submission stored the operation's pack.
	packSource *PackSource
	check      VerdictCheck
	// onAccepted is that of the SubmissionOptions.
	onAccepted func()

	done   chan struct{}
	result Result
	err    error
}

// storeUpload stores an upload, after which any instance may decide it. A crash
// before the PUT leaves nothing; after it, an upload that is decided or collected.
func (w *Writer) storeUpload(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader, window uint64, options SubmissionOptions) (*pendingUpload, error) {
	checkAccess := options.CheckAccess
	if checkAccess == nil {
		checkAccess = func(context.Context) error { return nil }
	}
	applied, check := w.getState(), w.guard.StartVerdictCheck(operation.Push != nil)
	operation.IsFromSlowInstance = operation.Pack != nil && w.client.process.Speed.IsSlow()
	operation.Position = new(applied.GetPosition())
	manifest := w.client.encodeManifest(&operation)
	body := newUploadBody(storedPack, manifest)
	hash, err := hashContent(body)
	if err != nil {
		return nil, err
	}
	// The window opens after these waits, so a long queue does not use it up.
	if body.Size() <= maxShardedSize {
		if err := w.uploadPermits.Acquire(ctx, 1); err != nil {
			return nil, context.Cause(ctx)
		}
		defer w.uploadPermits.Release(1)
	}
	queueContext, leaveQueue, err := w.client.uploadWrites.Enter(ctx, keys.GetPrefix(keys.UploadsRoot, w.name), body.Size())
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	if _, err := w.log.ReadRecentHead(ctx); err != nil {
		return nil, err
	}
	if err := checkAccess(ctx); err != nil {
		return nil, err
	}
	pending := w.registerUpload(keys.Upload{Hash: hash, HasPack: storedPack != nil}, &operation, len(manifest), window, check, options.OnAccepted)
	w.log.StartLookAhead()
	if w.usesExclusivePeriods() && pending.isSmallPush() {
		w.startClaim()
	}
	if storedPack != nil {
		pending.packSource = w.newPackSource(body, hash)
	}
	if !applied.Combining { // This instance then probably writes the slot.
		queueContext = objstore.WithConditionCheck(queueContext)
	}
	awaitConfirmation := check.HandleUploadStart()
	if err = w.store.Put(objstore.WithWriteCheck(queueContext, newUploadCheck(ctx, checkAccess)), pending.key, body); err == nil {
		err = awaitConfirmation(ctx)
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		// The PUT may have taken effect. If the window has closed, the pack still may be missing.
		w.resolveLocked(pending, Result{}, err)
		if pending.err != nil {
			return nil, fmt.Errorf("%w: store upload: %w", ErrOutcomeUnknown, err)
		}
	}
	pending.storedAt = time.Now()
	w.startCommitterLocked()
	return pending, nil
}

// registerUpload opens the window of upload at the head. From here on the Log reads
// every slot that may hold the verdict, and skips none of them by a checkpoint.
func (w *Writer) registerUpload(upload keys.Upload, operation *repostate.Operation, manifestSize int, window uint64, check VerdictCheck, onAccepted func()) (pending *pendingUpload) {
	var inlineManifest []byte
	if manifestSize <= keys.MaxKeyLength {
		inlineManifest = w.client.encodeInlineManifest(operation, upload.HasPack)
	}
	// Slots pass while a large manifest is stored and read.
	window = min(window*uint64(1+manifestSize/minSlowSlotSize), maxWindow)
	w.log.WithPosition(func(current Position) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		upload.Base, upload.Expiry = current.Head, current.Head+w.estimateUnseenSlots(current)+window
		upload.Shard = chooseShard(current, upload, operation)
		key := upload.GetKeyWithManifest(w.name, inlineManifest)
		pending = &pendingUpload{key: key, proposal: newListedUpload(key, upload).newProposal(operation), check: check, done: make(chan struct{})}
		pending.manifestSize, pending.onAccepted = manifestSize, onAccepted
		w.pendingUploads[pending.proposal.UploadWindow.ID] = pending
	})
	return pending
}

// chooseShard spreads small pushes over the shards if the last slot asks for that.
func chooseShard(current Position, upload keys.Upload, operation *repostate.Operation) int {
	isRequested := current.State.HasUploadShards && current.State.LastShardedSlot == current.State.Slot && time.Since(current.WrittenAt) < maxShardRequestAge
	if !isRequested || !upload.HasPack || operation.Push == nil || operation.Pack.Size > maxShardedSize {
		return 0
	}
	return int(upload.Hash[0]) % keys.UploadShardCount
}

// estimateUnseenSlots returns how many slots a combiner may have written after the head of current.
func (w *Writer) estimateUnseenSlots(current Position) uint64 {
	if current.SlotInterval > 0 {
		return uint64(min(current.DueSlotCount, int(MaxBurstBaseAge)))
	}
	slotCount := w.client.toRoundTrips(time.Since(current.FreshAt))
	// Where reads are much slower than listings, a combiner may write several slots per round trip.
	if latency := w.client.process.GetLatency(); current.State.Combining && latency.Read > 2*latency.List {
		listingInterval := time.Duration(current.State.ListingIntervalMilliseconds) * time.Millisecond
		slotCount /= min(1, max(minSlotPeriod, w.client.toRoundTrips(listingInterval)))
	}
	return uint64(min(max(0, slotCount-spareSlotCount), MaxBurstBaseAge))
}

func (w *Writer) awaitVerdict(ctx context.Context, pending *pendingUpload) (Result, error) {
	for isResolved := false; !isResolved; {
		select {
		case <-pending.done:
			isResolved = true
		case <-w.prepareVerdict(pending):
		case <-ctx.Done():
			w.mutex.Lock()
			w.resolveLocked(pending, Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx)))
			w.mutex.Unlock()
		}
	}
	if pending.err != nil {
		return Result{}, pending.err
	}
	result := pending.result
	err := pending.check.ConfirmVerdict(ctx, result, pending.packSource)
	if err == nil && result.IsReplayed() && result.needsStatesOfSlot() { // Only this author waits for the replay.
		result.Previous, result.State, err = w.log.LoadStatesAround(ctx, result.Record)
	}
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return result, nil
}

// prepareVerdict starts the reads that would otherwise follow the verdict. The result is closed when others may be due.
func (w *Writer) prepareVerdict(pending *pendingUpload) <-chan struct{} {
	_, changed := w.log.WatchPosition()
	select {
	case <-pending.done:
	default:
		pending.check.HandleWait(pending.storedAt)
	}
	return changed
}

// resolveLocked ends the wait of pending, unless it has ended.
func (w *Writer) resolveLocked(pending *pendingUpload, result Result, err error) {
	if id := pending.proposal.UploadWindow.ID; w.pendingUploads[id] != nil {
		delete(w.pendingUploads, id)
		pending.result, pending.err = result, err
		close(pending.done)
	}
}

// DeliverVerdicts resolves the uploads that record decides or outlives. It runs under the Log's mutex.
// For a skipped record, previous is nil, and state is that of a later checkpoint without a Reset between them.
func (w *Writer) DeliverVerdicts(previous *repostate.State, record *repostate.SlotRecord, state *repostate.State) {
	w.lastBatchSize.Store(int64(len(record.Decisions)))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pendingUploads) == 0 {
		return
	}
	for index, decision := range record.Decisions {
		if pending := w.pendingUploads[decision.ID]; pending != nil {
			pending.check.HandleVerdict()
			if pending.onAccepted != nil && decision.Verdict.IsAccepted() {
				pending.onAccepted()
			}
			w.resolveLocked(pending, Result{
				Verdict: decision.Verdict, Slot: record.Slot, Pack: decision.Operation.Pack, State: state,
				UploadKey: pending.key, Previous: previous, Record: record, DecisionIndex: index,
			}, nil)
		}
	}
	var expired []*pendingUpload
	for _, pending := range w.pendingUploads {
		if record.GetReset().MayHideVerdict(state, pending.proposal.UploadWindow) {
			w.resolveLocked(pending, Result{}, fmt.Errorf("%w: the log of %s was repaired during the request", ErrOutcomeUnknown, w.name))
		} else if pending.proposal.UploadWindow.Expiry <= record.Slot {
			expired = append(expired, pending)
		}
	}
	// The order of a map would keep a simulation from replaying.
	slices.SortFunc(expired, func(left, right *pendingUpload) int { return cmp.Compare(left.key, right.key) })
	for _, pending := range expired {
		w.resolveLocked(pending, Result{}, ErrExpired)
	}
}

// FindLastRequiredSlot returns the last slot between state and target that may hold the verdict on an upload, or 0.
func (w *Writer) FindLastRequiredSlot(state *repostate.State, target *repostate.Checkpoint) (lastRequiredSlot uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, pending := range w.pendingUploads {
		if window := pending.proposal.UploadWindow; max(window.Base, state.Slot) < target.Metadata.Slot && !target.NeedsDecision(window) {
			lastRequiredSlot = max(lastRequiredSlot, min(window.Expiry, target.Metadata.Slot))
		}
	}
	return lastRequiredSlot
}

func (w *Writer) describeBacklog() (backlog commitpolicy.Backlog) {
	backlog.ExpectsPush = w.hasJustAdvertised()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, pending := range w.pendingUploads {
		if pending.storedAt.IsZero() {
			backlog.UploadingCount++
			backlog.ExpectsPush = backlog.ExpectsPush || pending.isSmallPush()
			continue
		}
		if backlog.StoredCount == 0 || pending.storedAt.Before(backlog.Since) {
			backlog.Since = pending.storedAt
		}
		backlog.StoredCount++
		backlog.HasPush = backlog.HasPush || pending.proposal.Operation.Push != nil
	}
	return backlog
}

// listBacklog returns the stored uploads that have no verdict, oldest first.
func (w *Writer) listBacklog() (proposals []pendingProposal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, pending := range w.listStoredLocked() {
		proposals = append(proposals, pendingProposal{Proposal: pending.proposal, manifestSize: pending.manifestSize})
	}
	return proposals
}

func (w *Writer) listStoredLocked() []*pendingUpload {
	var stored []*pendingUpload
	for _, pending := range w.pendingUploads {
		if !pending.storedAt.IsZero() {
			stored = append(stored, pending)
		}
	}
	slices.SortFunc(stored, func(left, right *pendingUpload) int {
		return cmp.Or(left.storedAt.Compare(right.storedAt), cmp.Compare(left.key, right.key))
	})
	return stored
}

func (w *Writer) isOwnUpload(listed listedUpload) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pendingUploads[listed.window.ID] != nil
}

// CountPendingUploads returns the number of own uploads that wait for a verdict.
func (w *Writer) CountPendingUploads() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.pendingUploads)
}
