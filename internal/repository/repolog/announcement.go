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
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// errExpired reports that every slot of an announcement's window was written without it.
var errExpired = errors.New("announcement expired")

// announcement is an upload of this Log that waits for its verdict.
type announcement struct {
	key      string
	proposal repostate.Proposal
	// storedAt is zero until the upload is stored. Only then may this Log propose it.
	storedAt time.Time

	done   chan struct{}
	result Result
	err    error
}

// announceOperation stores an upload, after which any instance may decide it. A crash
// before the PUT leaves nothing; after it, an upload that is decided or collected.
func (l *Log) announceOperation(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader, window uint64) (*announcement, error) {
	manifest := l.client.encodeManifest(&operation)
	body := newUploadBody(storedPack, manifest)
	hash, err := hashContent(body)
	if err != nil {
		return nil, err
	}
	if _, err := l.getRecentHead(ctx); err != nil {
		return nil, err
	}
	announced := l.registerAnnouncement(keys.Upload{Hash: hash, HasPack: storedPack != nil}, &operation, window)
	if current, _ := l.watchView(); !current.isPaced() {
		l.startLookAhead(current)
	}
	l.startInlineManifest(announced, manifest)
	err = l.client.store.Put(ctx, announced.key, body)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		// The PUT may have taken effect. If the window has closed, the pack still may be missing.
		l.resolveLocked(announced, Result{}, err)
		if announced.err != nil {
			return nil, fmt.Errorf("%w: store upload: %w", ErrOutcomeUnknown, err)
		}
	}
	announced.storedAt = time.Now()
	l.notifyLocked()
	l.startCommitterLocked()
	return announced, nil
}

// startLookAhead reads newer slots during an upload, so that the first slot attempt starts from a newer state.
func (l *Log) startLookAhead(current view) {
	if current.head > current.state.Slot { // The round in flight ends at that head.
		l.client.startTask(func(ctx context.Context) { _ = l.fetchSlot(ctx, current.head+1) })
	}
	l.joinAnyRound()
}

// startInlineManifest implements Options.ManifestInKey. If the write fails, the combiner reads the upload.
func (l *Log) startInlineManifest(announced *announcement, manifest []byte) {
	current, _ := l.watchView()
	isContended := current.head > current.state.Slot || (current.state.WriterID != l.writerID && l.client.getAge(current.writtenAt) < contendedAge)
	if l.client.options.ManifestInKey && isContended && len(manifest) <= keys.MaxInlineManifestSize {
		upload, _ := keys.ParseUploadKey(announced.key)
		upload.HasPack, upload.InlineManifest = false, string(manifest)
		l.client.startTask(func(ctx context.Context) { _ = l.client.store.Put(ctx, upload.GetKey(l.name), objstore.NewBody(nil)) })
	}
}

// registerAnnouncement opens the window of upload at the head. From here on the Log reads
// every slot that may hold the verdict, and skips none of them by a checkpoint.
func (l *Log) registerAnnouncement(upload keys.Upload, operation *repostate.Operation, window uint64) *announcement {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	upload.Base, upload.Expiry = l.view.head, l.view.head+l.estimateUnseenSlots(l.view)+window
	key := upload.GetKey(l.name)
	announced := &announcement{key: key, proposal: newProposal(key, upload, operation), done: make(chan struct{})}
	l.announcements[announced.proposal.UploadWindow.ID] = announced
	return announced
}

// estimateUnseenSlots returns how many slots a combiner may have written after the head of current.
func (l *Log) estimateUnseenSlots(current view) uint64 {
	if current.isPaced() {
		return uint64(min(current.countDueSlots(), int(maxBurstBaseAge)))
	}
	return uint64(min(max(0, l.client.getAge(current.freshAt)-recentAge), maxBurstBaseAge))
}

func (l *Log) awaitVerdict(ctx context.Context, announced *announcement) (Result, error) {
	select {
	case <-announced.done:
	case <-ctx.Done():
		l.mutex.Lock()
		l.resolveLocked(announced, Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx)))
		l.mutex.Unlock()
	}
	return announced.result, announced.err
}

// resolveLocked ends the wait of announced, unless it has ended.
func (l *Log) resolveLocked(announced *announcement, result Result, err error) {
	if id := announced.proposal.UploadWindow.ID; l.announcements[id] != nil {
		delete(l.announcements, id)
		announced.result, announced.err = result, err
		close(announced.done)
	}
}

// deliverVerdictsLocked resolves the announcements that record decides or outlives.
func (l *Log) deliverVerdictsLocked(previous *repostate.State, record *repostate.Record, state *repostate.State) {
	if len(l.announcements) == 0 {
		return
	}
	for index, decision := range record.Decisions {
		if announced := l.announcements[decision.ID]; announced != nil {
			l.resolveLocked(announced, Result{
				Verdict: decision.Verdict, Slot: record.Slot, Pack: decision.Operation.Pack, State: state,
				UploadKey: announced.key, previous: previous, record: record, decisionIndex: index,
			}, nil)
		}
	}
	var expired []*announcement
	for _, announced := range l.announcements {
		if announced.proposal.UploadWindow.Expiry <= record.Slot {
			expired = append(expired, announced)
		}
	}
	// The order of a map would keep a simulation from replaying.
	slices.SortFunc(expired, func(left, right *announcement) int { return cmp.Compare(left.key, right.key) })
	for _, announced := range expired {
		l.resolveLocked(announced, Result{}, errExpired)
	}
}

// backlog is the stored announcements of a Log that have no verdict, oldest first.
type backlog struct {
	proposals []repostate.Proposal
	// since is when the oldest was stored.
	since time.Time
}

func (b backlog) hasPush() bool {
	return slices.ContainsFunc(b.proposals, func(proposal repostate.Proposal) bool { return proposal.Operation.Push != nil })
}

// findRank returns the index in listed of the backlog's first upload, or
// len(listed) if those are on a later page or collection has deleted them.
func (b backlog) findRank(listed []listedUpload) int {
	for index, candidate := range listed {
		if slices.ContainsFunc(b.proposals, func(own repostate.Proposal) bool { return own.UploadWindow == candidate.ticket }) {
			return index
		}
	}
	return len(listed)
}

func (l *Log) getBacklog() backlog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var waiting backlog
	for index, announced := range l.listStoredLocked() {
		if index == 0 {
			waiting.since = announced.storedAt
		}
		waiting.proposals = append(waiting.proposals, announced.proposal)
	}
	return waiting
}

func (l *Log) listStoredLocked() []*announcement {
	var stored []*announcement
	for _, announced := range l.announcements {
		if !announced.storedAt.IsZero() {
			stored = append(stored, announced)
		}
	}
	slices.SortFunc(stored, func(left, right *announcement) int {
		return cmp.Or(left.storedAt.Compare(right.storedAt), cmp.Compare(left.key, right.key))
	})
	return stored
}

func (l *Log) isAnnounced(id repostate.UploadID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.announcements[id] != nil
}

func (l *Log) countAnnouncements() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.announcements)
}
