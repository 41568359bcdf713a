// Package repair rebuilds log slots that the store lost after it had acknowledged
// them. The tail may have a copy of them. Otherwise their operations are still
// in the bucket, as uploads, but their order is not. See journal/repair.md.
package repair

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrUnrepairable reports that the remaining uploads do not explain the rest of the log.
var ErrUnrepairable = errors.New("cannot rebuild the missing slots")

// Plan is the repair of one log.
type Plan struct {
	// Records holds the rebuilt slots, oldest first. It is empty if the log has no gap.
	Records []*repostate.Record
	// Ambiguous holds the operations whose verdict in the lost slots may have differed from that in Records.
	Ambiguous []repostate.UploadID
	// UnexplainedSlots holds the slots that may have held an operation which Records lacks.
	UnexplainedSlots []uint64
	// DamagedForks holds the forks that may contradict Records, but whose logs cannot be read.
	DamagedForks []reponame.Name
	// UnreadableSlots holds the slots of Records whose reads the store fails. They may be intact.
	UnreadableSlots []uint64

	store  objstore.Store
	log    *repolog.Log
	name   reponame.Name
	stored *inventory
	// state is that after the repaired log, or nil if it has no gap.
	state *repostate.State
	// copies holds the original bytes of those Records that come from the tail.
	copies map[uint64][]byte
	// checkpointKeys holds the keys that Execute deletes.
	checkpointKeys []string
	// replacedSlots holds the stored slots that Execute overwrites, oldest first.
	replacedSlots []uint64
}

// IsAmbiguous reports whether Execute may lose an acknowledged operation, or apply a rejected one.
func (p *Plan) IsAmbiguous() bool {
	return len(p.Ambiguous)+len(p.UnexplainedSlots)+len(p.DamagedForks)+len(p.UnreadableSlots) > 0
}

// NewPlan rebuilds the missing slots of the log in memory. Where the bucket does not show which of several conflicting
// pushes was accepted, it chooses one whose new value starts with an element of preferredIDs, or else the oldest.
func NewPlan(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name, preferredIDs []string) (*Plan, error) {
	stored, err := readInventory(ctx, store, logs.Open(name), name)
	if err != nil {
		return nil, err
	}
	plan := &Plan{store: store, log: logs.Open(name), name: name, stored: stored, checkpointKeys: append(stored.checkpointKeys, keys.GetLatestKey(name))}
	replacements, err := stored.scanSlots(ctx, logs.Open(name), plan.addUnreadableSlot)
	if err != nil {
		return nil, err
	} else if len(replacements) > 0 {
		return plan, plan.rebuildReplacedSlots(ctx, logs, replacements, preferredIDs)
	}
	if len(stored.missingSlots) == 0 { // An earlier repair may have ended before its last step.
		plan.checkpointKeys, err = verify.ListInvalidCheckpoints(ctx, name, verify.Options{Store: store, Logs: logs})
		return plan, err
	}
	if plan.copies, err = stored.readSlotCopies(ctx, store, logs.Open(name), name); err != nil {
		return nil, err
	}
	err = plan.rebuildSlots(ctx, logs, stored, preferredIDs)
	if errors.Is(err, ErrUnrepairable) && len(plan.copies) > 0 { // A copy may name a pack that is lost too.
		plan.UnexplainedSlots, plan.copies = slices.Collect(maps.Keys(plan.copies)), nil
		err = plan.rebuildSlots(ctx, logs, stored, preferredIDs)
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

func (p *Plan) rebuildSlots(ctx context.Context, logs *repolog.Client, stored *inventory, preferredIDs []string) error {
	tail, err := loadTail(ctx, p.store, logs, p.name, stored, p.copies)
	if err != nil {
		return p.explainReadError(ctx, err)
	}
	if err := tail.applyEvidence(ctx, preferredIDs); err != nil {
		return err
	}
	search := newSearch(tail)
	if err := search.removeContradictions(ctx); err != nil {
		return err
	}
	if search.best.contradictionCount > 0 || !tail.keepsReplacementVerdicts(search.best) {
		return fmt.Errorf("%w %v of %s: the uploads that remain do not explain the later slots, checkpoints and forks; nothing was changed",
			ErrUnrepairable, stored.missingSlots, p.name)
	}
	p.Records, p.state, p.DamagedForks = search.best.rebuilt, search.best.state, tail.damagedForks
	ambiguous, unexplainedSlots := tail.findAmbiguity(search.best)
	for slot := range stored.replacements {
		if !tail.explainsReplacedSlot(slot, search.best) {
			unexplainedSlots = append(unexplainedSlots, slot)
		}
	}
	p.Ambiguous, p.UnexplainedSlots = ambiguous, slices.Compact(slices.Sorted(slices.Values(append(unexplainedSlots, p.UnexplainedSlots...))))
	return p.checkUnreadPacks(ctx, tail.packReadErrors)
}

// Execute creates the slots, and then deletes the checkpoints, which may hold the lost slots in another order. So may the
// tail, which is deleted once its copies are stored. After a crash the checkpoints still hide the same gaps, and a new Plan finishes the work.
func (p *Plan) Execute(ctx context.Context) error {
	for _, slot := range slices.Sorted(maps.Keys(p.copies)) {
		if err := p.createSlot(ctx, slot, p.copies[slot]); err != nil {
			return err
		}
	}
	if len(p.Records) > 0 {
		if err := p.store.Delete(ctx, keys.GetTailKey(p.name)); err != nil {
			return fmt.Errorf("delete the tail of %s: %w", p.name, err)
		}
	}
	for _, record := range p.Records {
		if p.copies[record.Slot] != nil {
			continue
		}
		if err := p.createSlot(ctx, record.Slot, record.Encode()); err != nil {
			return err
		}
	}
	if len(p.checkpointKeys) == 0 || p.preservesState(ctx) {
		return nil
	}
	if err := p.storeMarker(ctx); err != nil { // Running instances write no further checkpoint of their states.
		return err
	}
	if err := p.store.Delete(ctx, p.checkpointKeys...); err != nil {
		return fmt.Errorf("delete checkpoints of %s: %w", p.name, err)
	}
	if len(p.Records) > 0 {
		if err := p.deleteLateCheckpoints(ctx); err != nil {
			return fmt.Errorf("delete late checkpoints of %s: %w", p.name, err)
		}
	}
	return p.storeMarker(ctx) // An instance may have loaded a deleted checkpoint after the first marker.
}

// deleteLateCheckpoints deletes those that were stored since NewPlan. It first waits for the writers that will not list the marker.
func (p *Plan) deleteLateCheckpoints(ctx context.Context) error {
	if !ctxtime.Sleep(ctx, time.Second+2*p.log.GetRepairCheckInterval()) { // Each process measures its own round trips.
		return context.Cause(ctx)
	}
	storeKeys := []string{keys.GetLatestKey(p.name)}
	for info, err := range objstore.ListAll(ctx, p.store, objstore.ListQuery{Prefix: keys.GetCheckpointsPrefix(p.name)}) {
		if err != nil {
			return err
		}
		storeKeys = append(storeKeys, info.Key)
	}
	return p.store.Delete(ctx, storeKeys...)
}

// storeMarker replaces the repair marker, which makes running instances load the log again.
func (p *Plan) storeMarker(ctx context.Context) error {
	prefix := keys.GetRepairMarkerPrefix(p.name)
	earlier, err := p.store.List(ctx, objstore.ListQuery{Prefix: prefix})
	if err == nil {
		err = p.store.Put(ctx, prefix+rand.Text(), objstore.NewBody(nil))
	}
	for index := 0; err == nil && index < len(earlier.Objects); index++ {
		err = p.store.Delete(ctx, earlier.Objects[index].Key)
	}
	if err != nil {
		return fmt.Errorf("replace the repair marker of %s: %w", p.name, err)
	}
	return nil
}

func (p *Plan) createSlot(ctx context.Context, slot uint64, content []byte) (err error) {
	key, isStored := keys.GetSlotKey(p.name, slot), true
	isOverwritten := slices.Contains(p.replacedSlots, slot)
	if slices.Contains(p.stored.damagedSlots, slot) {
		stored, err := p.store.Get(ctx, key, objstore.Range{})
		if err != nil && (!slices.Contains(p.UnreadableSlots, slot) || !p.isUnreadable(ctx, key, err)) {
			return fmt.Errorf("read slot %d of %s: %w", slot, p.name, err)
		}
		_, err = repostate.DecodeRecord(stored, slot)
		isOverwritten = errors.Is(err, repostate.ErrDamaged) // Another repair, or the store, may have restored it.
	}
	if isOverwritten { // A crash after a deletion would lose its verdicts, or the evidence that it existed.
		err = p.store.Put(ctx, key, objstore.NewBody(content))
	} else {
		isStored, err = objstore.CreateOrCompare(ctx, p.store, key, content)
	}
	if err != nil || !isStored {
		return fmt.Errorf("create slot %d of %s: %w", slot, p.name, cmp.Or(err, objstore.ErrExists))
	}
	return nil
}
