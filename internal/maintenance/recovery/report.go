package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Report describes what recovery does to one name.
type Report struct {
	Repository reponame.Name `json:"repository"`
	// Status is that of the name afterwards.
	Status string `json:"status"`
	// KeptSlot is the last slot of the copy that stays.
	KeptSlot uint64 `json:"kept_slot"`
	// KeptTime is the time of the last slot whose changes stay. Every lost change is later.
	KeptTime time.Time `json:"kept_time,omitzero"`
	// LastKnownSlot is the highest slot that some key of the copy proves to have existed.
	LastKnownSlot uint64 `json:"last_known_slot"`
	// MissingKeys holds the absent keys that caused a rollback, or for which other packs were substituted.
	MissingKeys []string `json:"missing_keys,omitempty"`
	// Lost holds the accepted changes in the discarded slots, and the refs that only a discarded checkpoint has.
	Lost []logevent.Event `json:"lost,omitempty"`
	// LostLFSObjects holds the hashes of the Git LFS objects that those slots have registered.
	LostLFSObjects []string `json:"lost_lfs_objects,omitempty"`
	// PossiblyLost holds the changes of which the copy has an upload and no slot. They may have been acknowledged.
	PossiblyLost []logevent.Event `json:"possibly_lost,omitempty"`
	// UndoneRemovals holds the removals that the kept state lacks, or may lack. The operator must repeat each purge or erasure among them.
	UndoneRemovals []Removal `json:"undone_removals,omitempty"`
	// Actions describes the other changes.
	Actions []string `json:"actions,omitempty"`
	// Damage, unless empty, is the reason why the repository is left unchanged and is not whole.
	Damage string `json:"damage,omitempty"`
}

func (r *Report) addAction(format string, arguments ...any) {
	r.Actions = append(r.Actions, fmt.Sprintf(format, arguments...))
}

func (r *Report) addUndoneRemovals(removals ...Removal) {
	r.UndoneRemovals = append(r.UndoneRemovals, removals...)
}

func (r *Report) isEmpty() bool {
	return r.KeptSlot == r.LastKnownSlot && len(r.Actions) == 0 && r.Damage == ""
}

func (r *Report) addLostLFSObjects(record *repostate.SlotRecord) {
	for _, decision := range record.Decisions {
		if added := decision.Operation.AddLFSObjects; added != nil && decision.Verdict.IsAccepted() {
			for _, lfsObject := range added.Objects {
				r.LostLFSObjects = append(r.LostLFSObjects, lfsObject.OID)
			}
		}
	}
}

// reporter describes the plan.
type reporter struct {
	reader *logReader
	drafts *draftSet
	// onReport may be nil.
	onReport func(Report) error
}

// reportPlan precedes the writes, which move the evidence of the losses.
func (r *reporter) reportPlan(ctx context.Context) error {
	if err := runConcurrently(ctx, r.drafts.concurrency, r.drafts.listUndamagedDrafts(), r.describeLosses); err != nil {
		return err
	}
	for _, d := range r.drafts.listDrafts() {
		if d.report.Status = d.state.Status.String(); r.onReport != nil && !d.report.isEmpty() {
			if err := r.onReport(d.report); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reporter) describeLosses(ctx context.Context, d *draft) error {
	undone, intactCount, tracker := newHistory(nil), uint64(0), d.removals
	if d.undoesLastPruning {
		d.report.addUndoneRemovals(tracker.lastPruning)
	}
	err := r.reader.visitIntactRecords(ctx, d.listing, d.listUndoneSlots(), func(record *repostate.SlotRecord) {
		intactCount++
		undone.addDecisions(record)
		d.report.addUndoneRemovals(tracker.trackRemovals(record)...)
		if d.report.addLostLFSObjects(record); record.GetReset() == nil {
			d.report.Lost = append(d.report.Lost, listUserChanges(record)...)
		}
	})
	if err != nil {
		return err
	}
	if d.report.LastKnownSlot > d.lastValidSlot+intactCount {
		d.report.addAction("give up %d slots after slot %d that are missing or damaged; their changes are listed only if the copy has their uploads or a later checkpoint",
			d.report.LastKnownSlot-d.lastValidSlot-intactCount, d.lastValidSlot)
		d.report.addUndoneRemovals(Removal{Kind: UnknownRemoval, Slot: d.lastValidSlot + 1})
	}
	for _, key := range d.listUndecidedKeys() {
		if _, isUpload := keys.ParseUploadKey(key); !isUpload || undone.isDecided(key) {
			continue
		}
		record, err := r.reader.readProposedRecord(ctx, d.name, key)
		if err != nil {
			return err
		} else if record == nil {
			continue
		}
		d.report.addUndoneRemovals(tracker.trackRemovals(record)...)
		for _, event := range listUserChanges(record) {
			event.Time, event.Verdict, event.Reason = d.content[key].ModifiedAt.UTC(), "unknown", "the copy has only its upload"
			d.report.PossiblyLost = append(d.report.PossiblyLost, event)
		}
	}
	if d.lacksSlots() {
		return r.describeRefsOfCheckpoint(ctx, d)
	}
	return nil
}

// describeRefsOfCheckpoint adds to Report.Lost the values of refs that a checkpoint after the missing slots has, and no other part of the report.
func (r *reporter) describeRefsOfCheckpoint(ctx context.Context, d *draft) error {
	log := r.reader.logs.Open(d.name)
	served, err := log.ReadState(ctx, repolog.Fresh)
	var refs repostate.RefView
	if err == nil {
		refs, err = log.Refs.LoadAllRefs(ctx, served)
	}
	if isMissingOrDamaged(err) || isUnreadable(err) {
		return nil
	} else if err != nil || served.Slot <= d.head.state.Slot {
		return err
	}
	isReported := make(map[[2]string]bool)
	for _, event := range slices.Concat(d.report.Lost, d.report.PossiblyLost) {
		for _, update := range event.Updates {
			isReported[[2]string{update.Ref, update.New}] = true
		}
	}
	push, keptRefs := &repostate.Push{Format: served.Format}, d.state.MustViewRefs()
	for ref := range refs.All() {
		if kept, _ := keptRefs.Get(ref.Name); kept.ID != ref.ID && !isReported[[2]string{ref.Name, ref.ID.String()}] {
			push.Updates = append(push.Updates, repostate.RefUpdate{Name: ref.Name, Old: kept.ID, New: ref.ID})
		}
	}
	record := &repostate.SlotRecord{Slot: served.Slot, Stamp: repostate.Stamp{Time: served.Time}, Decisions: repostate.DecisionList{{Operation: &repostate.Operation{Push: push}}}}
	for _, event := range listUserChanges(record) {
		event.Reason = "the copy has only a checkpoint with these refs"
		d.report.Lost = append(d.report.Lost, event)
	}
	return nil
}

func listUserChanges(record *repostate.SlotRecord) []logevent.Event {
	return slices.DeleteFunc(logevent.ListEvents(record), func(event logevent.Event) bool { return !event.IsUserChange() })
}
