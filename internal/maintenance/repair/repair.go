// Package repair rebuilds log slots that the store lost after it had acknowledged
// them. The tail may have a copy of them. Otherwise their operations are still
// in the bucket, as uploads, but their order is not. See journal/repair.md.
package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrUnrepairable reports that the remaining uploads do not explain the rest of the log.
var ErrUnrepairable = errors.New("cannot rebuild the missing slots")

var errUnexplained = errors.New("the uploads that remain do not explain the later slots, checkpoints and forks")

// Plan is the repair of one log.
type Plan struct {
	// Records holds the rebuilt slots, oldest first. It is empty if the log has no gap.
	Records []*repostate.SlotRecord
	// Ambiguous holds the operations whose verdict in the lost slots may have differed from that in Records.
	Ambiguous []repostate.UploadID
	// UnexplainedSlots holds the slots that may have held an operation which Records lacks.
	UnexplainedSlots []uint64
	// UnprovenSlots holds the other slots of Records that no digest or checkpoint confirms. They may have held a push whose upload is lost too.
	UnprovenSlots []uint64
	// DamagedForks holds the forks that may contradict Records, but whose logs cannot be read.
	DamagedForks []reponame.Name
	// UnreadableSlots holds the slots of Records whose reads the store fails. They may be intact.
	UnreadableSlots []uint64
	// DiscardedRecords holds the accepted operations that the Plan of a ConflictError drops, by their former slots.
	DiscardedRecords []*repostate.SlotRecord
	// LogOptions configures the client with which Execute writes, which shares no cache with that of NewPlan.
	LogOptions repolog.Options
	// ResetSlot is set by Execute, unless no Reset was needed.
	ResetSlot uint64
	// UnresolvedSlot is set by Execute to a slot that recover has reported as missing and that Records lacks, or 0.
	UnresolvedSlot uint64

	store  objstore.Store
	name   reponame.Name
	stored *inventory
	// state is that after the repaired log, or nil if it has no gap.
	state *repostate.State
	// copies holds the original bytes of those Records that come from the tail.
	copies map[uint64][]byte
	// invalidKeys holds the invalid checkpoints of a log without a gap.
	invalidKeys []string
	// hasInvalidCheckpoint means that one of those is readable, so instances may have loaded it.
	hasInvalidCheckpoint bool
	// replacedSlots holds the readable slots that Records supersede, oldest first.
	replacedSlots []uint64
	// lastAppendedSlot is the last slot that Execute has appended and read back, or 0.
	lastAppendedSlot uint64
	// lastUnprovenSlot is the last slot that may have removed a pack which Records keep, or 0.
	lastUnprovenSlot uint64
	// isClosureChecked is true after CheckClosure. A pack that is absent only after it was collected meanwhile.
	isClosureChecked bool
	// damagedPackKeys holds the live packs that are lost or damaged. They keep their keys, so that a copy of the original heals them.
	damagedPackKeys []string
}

// IsAmbiguous reports whether Execute may lose an acknowledged operation, or apply a rejected one.
func (p *Plan) IsAmbiguous() bool {
	return len(p.Ambiguous)+len(p.UnexplainedSlots)+len(p.DamagedForks)+len(p.UnreadableSlots) > 0
}

// NewPlan rebuilds the missing slots of the log in memory. Where the bucket does not show which of several conflicting
// pushes was accepted, it chooses one that matches an element of preferredIDs (see SplitPreference), or else the oldest.
func NewPlan(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name, preferredIDs []string) (*Plan, error) {
	stored, err := readInventory(ctx, store, logs.Open(name), name)
	if err != nil {
		return nil, err
	}
	plan := &Plan{store: store, name: name, stored: stored}
	replacements, err := stored.scanSlots(ctx, plan.addUnreadableSlot)
	if err != nil {
		return nil, err
	} else if len(replacements) > 0 {
		return plan, plan.rebuildReplacedSlots(ctx, logs, replacements, preferredIDs)
	}
	if len(stored.missingSlots) == 0 {
		return plan, plan.findInvalidCheckpoints(ctx, logs)
	}
	if plan.copies, err = stored.readSlotCopies(ctx, store, logs.Open(name), name); err != nil {
		return nil, err
	}
	if err := plan.addResetCopies(ctx); err != nil {
		return nil, err
	}
	err = plan.rebuildGaps(ctx, logs, preferredIDs)
	if errors.Is(err, ErrUnrepairable) && len(plan.copies) > 0 { // A copy may name a pack that is lost too.
		plan.UnexplainedSlots, plan.copies = slices.Collect(maps.Keys(plan.copies)), nil
		err = plan.rebuildGaps(ctx, logs, preferredIDs)
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

// rebuildGaps is rebuildSlots for a log whose gaps may hide replacements.
func (p *Plan) rebuildGaps(ctx context.Context, logs *repolog.Client, preferredIDs []string) error {
	tail, err := loadTail(ctx, p.store, logs, p.name, p.stored, p.copies)
	if err != nil {
		return p.explainReadError(ctx, err)
	}
	if replacements, err := p.findHiddenReplacements(ctx, logs, tail); err != nil {
		return err
	} else if len(replacements) > 0 {
		p.copies = nil
		return p.rebuildReplacedSlots(ctx, logs, replacements, preferredIDs)
	}
	if err = p.rebuildTail(ctx, tail, preferredIDs); errors.Is(err, errUnexplained) {
		return p.reportLostHistory(tail, err)
	}
	return err
}

func (p *Plan) rebuildSlots(ctx context.Context, logs *repolog.Client, stored *inventory, preferredIDs []string) error {
	tail, err := loadTail(ctx, p.store, logs, p.name, stored, p.copies)
	if err != nil {
		return p.explainReadError(ctx, err)
	}
	return p.rebuildTail(ctx, tail, preferredIDs)
}

func (p *Plan) rebuildTail(ctx context.Context, tail *tail, preferredIDs []string) error {
	if err := tail.checkPreferences(ctx, preferredIDs); err != nil {
		return err
	}
	if err := tail.applyEvidence(ctx, preferredIDs); err != nil {
		return err
	}
	search, err := runSearch(ctx, tail)
	if err != nil {
		return err
	}
	if search.best.contradictionCount > 0 || !tail.keepsReplacementVerdicts(search.best) {
		return fmt.Errorf("%w %v of %s: %w; nothing was changed", ErrUnrepairable, tail.missingSlots, p.name, errUnexplained)
	}
	tail.addSlotRanges(search.best)
	p.Records, p.state, p.DamagedForks = search.best.rebuilt, search.best.state, tail.damagedForks
	ambiguous, unexplainedSlots := tail.findAmbiguity(search.best)
	for slot := range tail.replacements {
		if !tail.explainsReplacedSlot(slot, search.best) {
			unexplainedSlots = append(unexplainedSlots, slot)
		}
	}
	p.Ambiguous, p.UnexplainedSlots = ambiguous, slices.Compact(slices.Sorted(slices.Values(append(unexplainedSlots, p.UnexplainedSlots...))))
	p.lastUnprovenSlot = tail.findLastUnprovenSlot(search.best)
	p.UnprovenSlots = slices.DeleteFunc(p.listUnprovenSlots(ctx, tail, search.best), func(slot uint64) bool { return slices.Contains(p.UnexplainedSlots, slot) })
	return p.checkUnreadPacks(ctx, tail.packReadErrors)
}

// findInvalidCheckpoints plans the repair of a log whose slots are intact.
func (p *Plan) findInvalidCheckpoints(ctx context.Context, logs *repolog.Client) (err error) {
	if p.invalidKeys, err = verify.ListInvalidCheckpoints(ctx, p.name, verify.Options{Store: p.store, Logs: logs}); err != nil {
		return err
	}
	if latestKey := keys.GetLatestKey(p.name); !p.stored.hasLatest && !slices.Contains(p.invalidKeys, latestKey) {
		// It may lack only its ref table. If its slot is lost too, no instance that loads it can read the refs.
		if _, err := p.store.Get(ctx, latestKey, objstore.Range{Length: 1}); err == nil {
			p.invalidKeys = append(p.invalidKeys, latestKey)
		}
	}
	// readInventory has deleted the numbered checkpoints that it could not read.
	p.hasInvalidCheckpoint = slices.ContainsFunc(p.invalidKeys, func(key string) bool { return !keys.IsLatestKey(key) || p.stored.hasLatest })
	if !p.hasInvalidCheckpoint {
		return nil
	}
	tail, err := loadTail(ctx, p.store, logs, p.name, p.stored, nil)
	if err != nil {
		return err
	}
	p.state, p.lastUnprovenSlot = tail.start, p.stored.head
	return nil
}
