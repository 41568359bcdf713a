package recovery

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxSubstitutedStates bounds the incomplete states for which substitutes are tried, since each try reads every pack.
const maxSubstitutedStates = 4

// scanName returns the draft of name at its last state that is complete, or that the copy's other packs complete.
func (p *planner) scanName(ctx context.Context, name reponame.Name) (*draft, error) {
	listed, err := p.inventory.listName(ctx, name)
	if err != nil {
		return nil, err
	}
	head, err := p.newDraft(ctx, listed, listed.getLastSlot())
	if err != nil {
		return nil, err
	}
	missingKeys, err := p.inventory.listMissingKeys(ctx, listed, head.state)
	if err != nil {
		return nil, err
	}
	result := head
	if len(missingKeys) > 0 {
		if result, err = p.findCompleteDraft(ctx, listed, head.state.Slot); err != nil {
			return nil, err
		}
	}
	latestSlot, err := p.readLatestSlot(ctx, listed)
	if result.report.LastKnownSlot = max(listed.findLastKnownSlot(), latestSlot); result.report.LastKnownSlot > head.state.Slot {
		missingKeys = append(missingKeys, keys.GetSlotKey(name, head.state.Slot+1))
	}
	result.report.MissingKeys = missingKeys
	return result, err
}

func (p *planner) newDraft(ctx context.Context, listed *listing, lastSlot uint64) (*draft, error) {
	replayed, err := p.replayLog(ctx, listed.name, lastSlot, nil)
	if err != nil {
		return nil, err
	}
	return &draft{listing: listed, history: replayed, clock: p.Clock, report: Report{Repository: listed.name, KeptSlot: replayed.state.Slot}}, nil
}

// readLatestSlot returns the slot of the checkpoint under the fixed key, or 0.
func (p *planner) readLatestSlot(ctx context.Context, listed *listing) (uint64, error) {
	if !slices.Contains(listed.derivedKeys, keys.GetLatestKey(listed.name)) {
		return 0, nil
	}
	latest, err := p.logs.Open(listed.name).History.Checkpoints.ReadLatestCheckpoint(ctx)
	if isMissingOrDamaged(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return latest.Metadata.Slot, nil
}

func (p *planner) findCompleteDraft(ctx context.Context, listed *listing, headSlot uint64) (*draft, error) {
	complete, laterSlots, err := p.findCompleteState(ctx, listed, headSlot)
	if err != nil {
		return nil, err
	}
	laterSlots = append(laterSlots, headSlot)
	for _, slot := range slices.Backward(laterSlots[max(len(laterSlots)-maxSubstitutedStates, 0):]) {
		candidate, err := p.newDraft(ctx, listed, slot)
		if err != nil {
			return nil, err
		}
		if isComplete, err := p.substitutePacks(ctx, candidate); err != nil || isComplete {
			return candidate, err
		}
	}
	return p.newDraft(ctx, listed, complete.Slot)
}

// findCompleteState returns the last state through lastSlot whose live keys the copy has,
// and each later slot whose successor needs a further missing key.
func (p *planner) findCompleteState(ctx context.Context, listed *listing, lastSlot uint64) (complete *repostate.State, laterSlots []uint64, _ error) {
	var wasMissing map[string]bool
	complete = &repostate.State{}
	_, err := p.replayLog(ctx, listed.name, lastSlot, func(state *repostate.State) error {
		missingKeys, err := p.inventory.listMissingKeys(ctx, listed, state)
		if len(missingKeys) == 0 {
			complete, laterSlots = state, nil
		} else if len(wasMissing) > 0 && slices.ContainsFunc(missingKeys, func(key string) bool { return !wasMissing[key] }) {
			laterSlots = append(laterSlots, state.Slot-1)
		}
		wasMissing = make(map[string]bool, len(missingKeys))
		for _, key := range missingKeys {
			wasMissing[key] = true
		}
		return err
	})
	return complete, laterSlots, err
}

// enforceMaxLag marks as damaged each name whose rollback reaches further back than lag explains.
func (p *planner) enforceMaxLag(ctx context.Context) error {
	for _, d := range p.listDrafts() {
		first, err := p.findIntactRecord(ctx, d.name, slices.All(d.listDiscardedSlots()))
		if err != nil {
			return err
		}
		if first == nil || p.newestSlotTime.Sub(first.Time.ToTime()) <= p.MaxLag {
			continue
		}
		d.appended, d.report.Actions = nil, nil
		d.report.Damage = fmt.Sprintf("a rollback would discard the slots from %d on, which is %s older than the newest slot of the bucket",
			first.Slot, p.newestSlotTime.Sub(first.Time.ToTime()).Round(time.Second))
		// A checkpoint may hide the defect, and the packs of that state must stay protected.
		if served, err := p.logs.Open(d.name).ReadState(ctx, repolog.Fresh); err == nil {
			d.state = served
		} else if !isMissingOrDamaged(err) {
			return err
		}
	}
	return nil
}

// readNewestSlotTime returns the time of the last intact slot of d, kept or not, that recovery did not write.
func (p *planner) readNewestSlotTime(ctx context.Context, d *draft) (time.Time, error) {
	last, err := p.findIntactRecord(ctx, d.name, slices.Backward(d.listDiscardedSlots()))
	if last == nil {
		return d.lastServedAt, err
	}
	return last.Time.ToTime(), nil
}

func (p *planner) findIntactRecord(ctx context.Context, name reponame.Name, slots iter.Seq2[int, uint64]) (record *repostate.Record, err error) {
	for _, slot := range slots {
		if record, err = p.readIntactRecord(ctx, name, slot); record != nil || err != nil {
			break
		}
	}
	return record, err
}
