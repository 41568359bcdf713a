package logguard

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// VerdictLog is the log of an upload, as VerdictChecks uses it.
type VerdictLog interface {
	// HasActiveCombiner reports whether some instance probably writes the next slots.
	HasActiveCombiner() bool
	// CountUnappliedSlots returns the number of known slots after the applied one.
	CountUnappliedSlots() uint64
	// EstimateSlotsBefore returns how many slots a combiner has probably written after the applied one until instant.
	EstimateSlotsBefore(instant time.Time) uint64
	ReadFreshState(ctx context.Context) (*repostate.State, error)
	// WriteCheckpoint only logs a failure, because the verdict stands.
	WriteCheckpoint(ctx context.Context, state *repostate.State)
}

// VerdictChecks holds the points at which the author of an operation calls its Guard. It implements logwriter.Guard.
type VerdictChecks struct {
	log      *guardedLog
	evidence *evidenceTracker
	damage   *damageTracker
	owner    VerdictLog
}

// NewVerdictChecks returns the checks for the verdicts in owner.
func (g *Guard) NewVerdictChecks(owner VerdictLog) *VerdictChecks {
	return &VerdictChecks{log: g.log, evidence: g.evidence, damage: g.damage, owner: owner}
}

// GetInterruptionCount implements logwriter.Guard.
func (c *VerdictChecks) GetInterruptionCount() uint64 { return c.log.interruptions.count.Load() }

// WatchRestart implements logwriter.Guard. Within logruntime.MaxProbeAge, only a failed request indicates a restart.
// The round trip of this call bounds that period too, because a store is often slow after its restart.
func (c *VerdictChecks) WatchRestart() (mayHaveRestarted func() bool) {
	runtime := c.log.runtime
	startedAt, maxAge, interruptionCount := time.Now(), runtime.ToDuration(logruntime.MaxProbeAge), c.GetInterruptionCount()
	return func() bool {
		return c.GetInterruptionCount() != interruptionCount || time.Since(startedAt) > min(maxAge, runtime.ToDuration(logruntime.MaxProbeAge))
	}
}

// MayPrecedeRestart implements logwriter.Guard.
func (c *VerdictChecks) MayPrecedeRestart(storedAt time.Time, anchor *repostate.Position) bool {
	return c.evidence.mayPrecedeRestart(storedAt, anchor)
}

// ConfirmRecord returns nil only if a verdict in record, which the caller has just read, may be sent to a client.
// pack is that of the verdict's operation, or nil. Its author may have stopped before it could confirm that.
func (c *VerdictChecks) ConfirmRecord(ctx context.Context, record *repostate.SlotRecord, pack *repostate.Pack) error {
	if err := c.evidence.startWindowCheck().awaitAll(ctx); err != nil {
		return err
	}
	err := c.evidence.readBack(ctx, &slotEvidence{appliedSlot: appliedSlot{slot: record.Slot, stamp: record.Stamp}, appliedAt: time.Now()})
	if err != nil || pack == nil || c.evidence.followsLastRestart(pack.Base) {
		return err
	}
	return c.log.confirmPack(ctx, pack, nil, c.owner.ReadFreshState)
}

// StartVerdictCheck implements logwriter.Guard.
func (c *VerdictChecks) StartVerdictCheck(isPush bool) logwriter.VerdictCheck {
	if last := c.evidence.findSlotToReadBack(c.log.state.Load().Slot); last != nil {
		c.evidence.beginReadBack(last) // The reads that accompany the upload then count as its read-back.
	}
	check := &uploadCheck{checks: c, epoch: c.log.startEpoch()}
	if isPush {
		check.comparison = c.damage.startSlotComparison(c.owner.HasActiveCombiner())
	}
	return check
}

// uploadCheck implements logwriter.VerdictCheck.
type uploadCheck struct {
	checks *VerdictChecks
	// epoch starts with the upload, and window ends with the slot of the verdict.
	epoch  Epoch
	window evidenceWindow
	// comparison is the result of startSlotComparison, or nil.
	comparison <-chan struct{}
}

// HandleUploadStart confirms the slots before the next one, which probably decides the upload unless a combiner is active.
func (u *uploadCheck) HandleUploadStart() func(context.Context) error {
	c := u.checks
	if c.owner.HasActiveCombiner() {
		return u.confirmPredecessors(MaxDetachedSlotCount)
	}
	c.evidence.startAttachmentCheck(c.evidence.getWindow()[MaxDetachedSlotCount])
	return u.confirmPredecessors(c.owner.CountUnappliedSlots())
}

func (u *uploadCheck) HandleWait(storedAt time.Time) {
	owner := u.checks.owner
	u.confirmPredecessors(max(max(1, owner.CountUnappliedSlots())-1, owner.EstimateSlotsBefore(storedAt)))
}

// confirmPredecessors reads the applied slots that precede a verdict, if interveningCount slots lie between them.
func (u *uploadCheck) confirmPredecessors(interveningCount uint64) (awaitReads func(context.Context) error) {
	window := u.checks.evidence.getWindow()
	return u.checks.evidence.startConfirmation(u.epoch, window[:MaxDetachedSlotCount-min(MaxDetachedSlotCount, interveningCount)]...)
}

func (u *uploadCheck) HandleVerdict() { u.window = u.checks.evidence.getWindow() }

// ConfirmVerdict checks in turn that the slot of result is not overwritten, detached or lost, that its pack is intact, and that a cold reader reaches it.
func (u *uploadCheck) ConfirmVerdict(ctx context.Context, result logwriter.Result, source *logwriter.PackSource) error {
	c := u.checks
	awaitPredecessors := c.evidence.startConfirmation(u.epoch, u.window[1:]...)
	if err := c.evidence.readBack(ctx, u.window[0]); err != nil {
		return err
	}
	if err := awaitPredecessors(ctx); err != nil {
		return err
	}
	if err := c.evidence.confirmSuspects(ctx); err != nil {
		return err
	}
	if result.Pack != nil {
		if err := c.log.confirmPack(ctx, result.Pack, source, c.owner.ReadFreshState); err != nil {
			return err
		}
	}
	if u.comparison != nil && result.Verdict.Code != repostate.Fenced {
		select {
		case <-u.comparison:
			c.damage.coverDamagedSlots(func() { c.owner.WriteCheckpoint(ctx, result.State) })
		case <-ctx.Done():
		}
	}
	return nil
}
