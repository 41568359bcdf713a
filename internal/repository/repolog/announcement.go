package repolog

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

// ErrExpired reports that every slot of an announcement's window was written without it.
var ErrExpired = errors.New("announcement expired")

// announcement is an upload of this Log that waits for its verdict.
type announcement struct {
	key          string
	proposal     repostate.Proposal
	manifestSize int
	// storedAt is zero until the upload is stored. Only then may this Log propose it.
	storedAt time.Time
	// packSource is nil unless this submission stored the operation's pack.
	packSource *packSource
	// epoch starts with the announcement, and evidence ends with the slot of the verdict.
	epoch    requestEpoch
	evidence evidenceWindow

	done   chan struct{}
	result Result
	err    error
}

// announceOperation stores an upload, after which any instance may decide it. A crash
// before the PUT leaves nothing; after it, an upload that is decided or collected.
func (c *committer) announceOperation(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader, window uint64, checkAccess func(context.Context) error) (*announcement, error) {
	if checkAccess == nil {
		checkAccess = func(context.Context) error { return nil }
	}
	applied, epoch := c.reader.getState(), c.reader.startEpoch()
	operation.Position = new(applied.GetPosition())
	manifest := c.client.encodeManifest(&operation)
	body := newUploadBody(storedPack, manifest)
	hash, err := hashContent(body)
	if err != nil {
		return nil, err
	}
	// The window opens after these waits, so a long queue does not use it up.
	if body.Size() <= maxShardedSize {
		if err := c.uploadPermits.Acquire(ctx, 1); err != nil {
			return nil, context.Cause(ctx)
		}
		defer c.uploadPermits.Release(1)
	}
	queueContext, leaveQueue, err := c.client.uploadWrites.Enter(ctx, keys.GetPrefix(keys.UploadsRoot, c.reader.name), body.Size())
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	if _, err := c.reader.getRecentHead(ctx); err != nil {
		return nil, err
	}
	if err := checkAccess(ctx); err != nil {
		return nil, err
	}
	announced := c.registerAnnouncement(keys.Upload{Hash: hash, HasPack: storedPack != nil}, &operation, len(manifest), window)
	if current, _ := c.reader.watchPosition(); !current.isPaced() {
		c.startLookAhead(current)
	}
	if storedPack != nil {
		announced.packSource = c.client.newPackSource(body, hash)
	}
	announced.epoch = epoch
	awaitConfirmation := c.reader.startEarlyConfirmation(epoch)
	if err = c.reader.store.Put(objstore.WithWriteCheck(queueContext, newUploadCheck(ctx, checkAccess)), announced.key, body); err == nil {
		err = awaitConfirmation(ctx)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		// The PUT may have taken effect. If the window has closed, the pack still may be missing.
		c.resolveLocked(announced, Result{}, err)
		if announced.err != nil {
			return nil, fmt.Errorf("%w: store upload: %w", ErrOutcomeUnknown, err)
		}
	}
	announced.storedAt = time.Now()
	c.startCommitterLocked()
	return announced, nil
}

// startLookAhead reads newer slots during an upload, so that the first slot attempt starts from a newer state.
func (c *committer) startLookAhead(current position) {
	if current.head > current.state.Slot { // The round in flight ends at that head.
		c.client.startTask(func(ctx context.Context) { _ = c.reader.fetchSlot(ctx, current.head+1) })
		c.reader.joinAnyRound()
	} else {
		c.reader.startBackgroundSync()
	}
}

// registerAnnouncement opens the window of upload at the head. From here on the Log reads
// every slot that may hold the verdict, and skips none of them by a checkpoint.
func (c *committer) registerAnnouncement(upload keys.Upload, operation *repostate.Operation, manifestSize int, window uint64) (announced *announcement) {
	var inlineManifest []byte
	if manifestSize <= keys.MaxKeyLength {
		inlineManifest = c.client.encodeInlineManifest(operation, upload.HasPack)
	}
	// Slots pass while a large manifest is stored and read.
	window = min(window*uint64(1+manifestSize/minSlowSlotSize), maxWindow)
	c.reader.withPosition(func(current position) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		upload.Base, upload.Expiry = current.head, current.head+c.estimateUnseenSlots(current)+window
		upload.Shard = chooseShard(current, upload, operation)
		key := upload.GetKeyWithManifest(c.reader.name, inlineManifest)
		announced = &announcement{key: key, proposal: newListedUpload(key, upload).newProposal(operation), done: make(chan struct{})}
		announced.manifestSize = manifestSize
		c.announcements[announced.proposal.UploadWindow.ID] = announced
	})
	return announced
}

// chooseShard spreads small pushes over the shards if the last slot asks for that.
func chooseShard(current position, upload keys.Upload, operation *repostate.Operation) int {
	isRequested := current.state.HasUploadShards && current.state.LastShardedSlot == current.state.Slot && time.Since(current.writtenAt) < maxShardRequestAge
	if !isRequested || !upload.HasPack || operation.Push == nil || operation.Pack.Size > maxShardedSize {
		return 0
	}
	return int(upload.Hash[0]) % keys.UploadShardCount
}

// estimateUnseenSlots returns how many slots a combiner may have written after the head of current.
func (c *committer) estimateUnseenSlots(current position) uint64 {
	if current.isPaced() {
		return uint64(min(current.countDueSlots(), int(maxBurstBaseAge)))
	}
	slotCount := c.client.getAge(current.freshAt)
	// Where reads are much slower than listings, a combiner may write several slots per round trip.
	if latency := c.client.latency.getMeans(); current.state.Combining && latency.Read > 2*latency.List {
		listingInterval := time.Duration(current.state.ListingIntervalMilliseconds) * time.Millisecond
		slotCount /= min(1, max(minSlotPeriod, c.client.toRoundTrips(listingInterval)))
	}
	return uint64(min(max(0, slotCount-recentAge), maxBurstBaseAge))
}

func (c *committer) awaitVerdict(ctx context.Context, announced *announcement) (Result, error) {
	for isResolved := false; !isResolved; {
		select {
		case <-announced.done:
			isResolved = true
		case <-c.prepareVerdict(announced):
		case <-ctx.Done():
			c.mutex.Lock()
			c.resolveLocked(announced, Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx)))
			c.mutex.Unlock()
		}
	}
	if announced.err != nil {
		return Result{}, announced.err
	}
	if err := c.confirmVerdict(ctx, announced); err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return announced.result, nil
}

// prepareVerdict starts the reads that would otherwise follow the verdict. The result is closed when others may be due.
func (c *committer) prepareVerdict(announced *announcement) <-chan struct{} {
	current, changed := c.reader.watchPosition()
	select {
	case <-announced.done:
	default:
		c.reader.confirmPredecessors(current, announced.epoch, announced.storedAt)
	}
	return changed
}

// resolveLocked ends the wait of announced, unless it has ended.
func (c *committer) resolveLocked(announced *announcement, result Result, err error) {
	if id := announced.proposal.UploadWindow.ID; c.announcements[id] != nil {
		delete(c.announcements, id)
		announced.result, announced.err = result, err
		close(announced.done)
	}
}

// deliverVerdicts resolves the announcements that record decides or outlives. It runs under the Reader's mutex.
func (c *committer) deliverVerdicts(previous *repostate.State, record *repostate.Record, state *repostate.State) {
	c.lastBatchSize.Store(int64(len(record.Decisions)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.announcements) == 0 {
		return
	}
	for index, decision := range record.Decisions {
		if announced := c.announcements[decision.ID]; announced != nil {
			announced.evidence = c.reader.position.evidence
			c.resolveLocked(announced, Result{
				Verdict: decision.Verdict, Slot: record.Slot, Pack: decision.Operation.Pack, State: state,
				UploadKey: announced.key, Previous: previous, Record: record, DecisionIndex: index,
			}, nil)
		}
	}
	var expired []*announcement
	for _, announced := range c.announcements {
		if record.GetReset() != nil && !state.NeedsDecision(announced.proposal.UploadWindow) { // A rebuilt slot may have decided it.
			c.resolveLocked(announced, Result{}, fmt.Errorf("%w: the log of %s was repaired during the request", ErrOutcomeUnknown, c.reader.name))
		} else if announced.proposal.UploadWindow.Expiry <= record.Slot {
			expired = append(expired, announced)
		}
	}
	// The order of a map would keep a simulation from replaying.
	slices.SortFunc(expired, func(left, right *announcement) int { return cmp.Compare(left.key, right.key) })
	for _, announced := range expired {
		c.resolveLocked(announced, Result{}, ErrExpired)
	}
}

// findLastRequiredSlot returns the last slot between state and target that may hold the verdict on an announcement, or 0.
func (c *committer) findLastRequiredSlot(state *repostate.State, target *repostate.Checkpoint) (lastRequiredSlot uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, announced := range c.announcements {
		if window := announced.proposal.UploadWindow; max(window.Base, state.Slot) < target.Metadata.Slot && !target.NeedsDecision(window) {
			lastRequiredSlot = max(lastRequiredSlot, min(window.Expiry, target.Metadata.Slot))
		}
	}
	return lastRequiredSlot
}

func (c *committer) describeBacklog() (backlog commitpolicy.Backlog) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, announced := range c.announcements {
		if announced.storedAt.IsZero() {
			backlog.UploadingCount++
			continue
		}
		if backlog.StoredCount == 0 || announced.storedAt.Before(backlog.Since) {
			backlog.Since = announced.storedAt
		}
		backlog.StoredCount++
		backlog.HasPush = backlog.HasPush || announced.proposal.Operation.Push != nil
	}
	return backlog
}

// listBacklog returns the stored announcements that have no verdict, oldest first.
func (c *committer) listBacklog() (proposals []sizedProposal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, announced := range c.listStoredLocked() {
		proposals = append(proposals, sizedProposal{announced.proposal, announced.manifestSize})
	}
	return proposals
}

func (c *committer) listStoredLocked() []*announcement {
	var stored []*announcement
	for _, announced := range c.announcements {
		if !announced.storedAt.IsZero() {
			stored = append(stored, announced)
		}
	}
	slices.SortFunc(stored, func(left, right *announcement) int {
		return cmp.Or(left.storedAt.Compare(right.storedAt), cmp.Compare(left.key, right.key))
	})
	return stored
}

func (c *committer) isAnnounced(listed listedUpload) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.announcements[listed.window.ID] != nil
}

func (c *committer) countAnnouncements() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.announcements)
}
