// Package logguard defends a log against the defects in its store's objstore.Profile. The log calls it
// through three types: ReadChecks while it syncs, WriteChecks around each write, and VerdictChecks before each answer.
//
//	Defect                                  Profile                       Files
//	loses writes in a restart or a restore  every one                     suspects.go, pack.go
//	loses writes and fails no request       MayLoseWrites, MayOverwrite   evidence.go, gap.go
//	damages a stored slot                   the same                      damage.go
//	ignores the condition of a write        MayOverwrite                  overwrite.go, exclusive.go
package logguard

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Guard holds the checks of one log. It fails all requests of that log once an applied slot is lost.
type Guard struct {
	// Store and History read the log behind the Guard.
	Store   *logstore.Store
	History *logstore.History
	Reads   *ReadChecks

	log      *guardedLog
	evidence *evidenceTracker
	damage   *damageTracker
}

// New returns the Guard of the log of name in bucket, whose failed requests interruptions counts.
func New(runtime *logruntime.Runtime, interruptions *Interruptions, bucket objstore.Store, name reponame.Name) *Guard {
	log := &guardedLog{runtime: runtime, interruptions: interruptions, slotWrites: newWriteLock(), initialInterruptionCount: interruptions.count.Load()}
	log.state.Store(&repostate.State{})
	damage := &damageTracker{log: log, verifiedAt: map[uint64]time.Time{}}
	evidence := &evidenceTracker{log: log, verifier: &slotVerifier{log: log, damage: damage}}
	reads := &ReadChecks{log: log, evidence: evidence, damage: damage}
	log.store = logstore.New(runtime, reads.wrapBucket(bucket), name)
	log.history = logstore.NewHistory(log.store, func(ctx context.Context) error { return reads.StartLastSlotCheck()(ctx) })
	return &Guard{Store: log.store, History: log.history, Reads: reads, log: log, evidence: evidence, damage: damage}
}

// IsOutdated reports whether the store has lost or replaced an applied slot, or a Reset has replaced a state that was read.
func (g *Guard) IsOutdated() bool { return g.log.getError() != nil || g.log.isOutdated.Load() }

// Epoch orders the store requests of a log: a request has the epoch that was current before it was sent.
type Epoch uint64

// guardedLog is what all checks know about a log.
type guardedLog struct {
	runtime       *logruntime.Runtime
	interruptions *Interruptions
	store         *logstore.Store
	history       *logstore.History
	// initialInterruptionCount interruptions precede the first request of the log.
	initialInterruptionCount uint64

	slotWrites writeLock

	// state is the last applied state.
	state      atomic.Pointer[repostate.State]
	failure    atomic.Pointer[error]
	isOutdated atomic.Bool
	epoch      atomic.Uint64
	// listedSlots is nil until the first listing.
	listedSlots atomic.Pointer[listedSlots]
	// storedCheckpointSlot is that of the checkpoint that was last stored, or listed as the newest. expectedCheckpointSlot also counts one that is due.
	storedCheckpointSlot, expectedCheckpointSlot atomic.Uint64
}

// listedSlots holds the slots that a listing of epoch has shown.
type listedSlots struct {
	epoch Epoch
	slots map[uint64]objstore.ObjectInfo
}

func (l *guardedLog) getProfile() objstore.Profile { return l.store.Bucket.GetProfile() }

// mayLoseSlots reports whether profile allows that an applied slot disappears or changes.
func mayLoseSlots(profile objstore.Profile) bool {
	return profile.MayLoseWrites || profile.MayOverwrite
}

func (l *guardedLog) mayLoseSlots() bool { return mayLoseSlots(l.getProfile()) }

func (l *guardedLog) getEpoch() Epoch { return Epoch(l.epoch.Load()) }

// startEpoch returns an epoch that no earlier request has.
func (l *guardedLog) startEpoch() Epoch { return Epoch(l.epoch.Add(1)) }

func (l *guardedLog) getError() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// reportLostSlot fails the log, and returns its error.
func (l *guardedLog) reportLostSlot(ctx context.Context, slot uint64) error {
	l.runtime.Logger.ErrorContext(ctx, "the store has lost an acknowledged slot", "repository", l.store.Name, "slot", slot)
	err := fmt.Errorf("%w: it has lost slot %d of %s", objstore.ErrUnavailable, slot, l.store.Name)
	l.failure.Store(&err)
	return err
}

// listLog reads the top of the log, and records what that shows.
func (l *guardedLog) listLog(ctx context.Context) (logstore.Listing, error) {
	epoch := l.getEpoch()
	listing, err := l.store.ReadListing(ctx)
	if err == nil {
		l.interruptions.recordListing()
		l.listedSlots.Store(&listedSlots{epoch, listing.Slots})
		l.observeCheckpoint(listing.FindNewestCheckpoint().Slot)
	}
	return listing, err
}

// observeCheckpoint takes the slot of the newest checkpoint that was listed or stored, or 0 if a listing has none.
func (l *guardedLog) observeCheckpoint(slot uint64) {
	l.expectedCheckpointSlot.Store(slot)
	l.storedCheckpointSlot.Store(slot)
}
