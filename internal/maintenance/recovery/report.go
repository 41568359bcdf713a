package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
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
	// LastKnownSlot is the highest slot that some key of the copy proves to have existed.
	LastKnownSlot uint64 `json:"last_known_slot"`
	// MissingKeys holds the absent keys that caused a rollback, or for which other packs were substituted.
	MissingKeys []string `json:"missing_keys,omitempty"`
	// Lost holds the accepted changes in the discarded slots.
	Lost []logevent.Event `json:"lost,omitempty"`
	// PossiblyLost holds the changes of which the copy has an upload and no slot. They may have been acknowledged.
	PossiblyLost []logevent.Event `json:"possibly_lost,omitempty"`
	// Actions describes the other changes.
	Actions []string `json:"actions,omitempty"`
	// Damage, unless empty, is the reason why the repository is left unchanged and is not whole.
	Damage string `json:"damage,omitempty"`
}

func (r *Report) addAction(format string, arguments ...any) {
	r.Actions = append(r.Actions, fmt.Sprintf(format, arguments...))
}

func (r *Report) isEmpty() bool {
	return r.KeptSlot == r.LastKnownSlot && len(r.Actions) == 0 && r.Damage == ""
}

// reportPlan precedes the writes, which delete the evidence of the losses.
func (p *planner) reportPlan(ctx context.Context) error {
	if err := runConcurrently(ctx, p.Concurrency, p.listUndamagedDrafts(), p.describeLosses); err != nil {
		return err
	}
	for _, d := range p.listDrafts() {
		if d.report.Status = d.state.Status.String(); p.OnReport != nil && !d.report.isEmpty() {
			if err := p.OnReport(d.report); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *planner) describeLosses(ctx context.Context, d *draft) error {
	isDiscarded := make(map[repostate.UploadID]bool)
	for _, slot := range d.listUndoneSlots() {
		record, err := p.readIntactRecord(ctx, d.listing, slot)
		if err != nil {
			return err
		} else if record == nil {
			continue
		}
		if record.GetReset() == nil {
			d.report.Lost = append(d.report.Lost, listUserChanges(record)...)
		}
		for _, decision := range record.Decisions {
			isDiscarded[decision.ID] = true
		}
	}
	for _, key := range d.listUndecidedKeys() {
		upload, isUpload := keys.ParseUploadKey(key)
		if !isUpload || isDiscarded[repostate.UploadID(upload.Hash[:])] {
			continue
		}
		events, err := p.readAnnouncedChanges(ctx, d.name, key)
		if err != nil {
			return err
		}
		for _, event := range events {
			event.Time, event.Verdict, event.Reason = d.content[key].ModifiedAt.UTC(), "unknown", "the copy has only its upload"
			d.report.PossiblyLost = append(d.report.PossiblyLost, event)
		}
	}
	return nil
}

// readAnnouncedChanges returns the changes by users that the upload with key proposes, and none if it is damaged.
func (p *planner) readAnnouncedChanges(ctx context.Context, name reponame.Name, key string) ([]logevent.Event, error) {
	if p.inventory.isDamaged(key) {
		return nil, nil
	}
	operation, err := p.logs.Open(name).Writer.ReadAnnouncement(ctx, key)
	if err != nil && !isUnreadable(err) {
		return nil, err
	} else if operation == nil {
		return nil, nil
	}
	return listUserChanges(&repostate.Record{Slot: parseBaseSlot(key) + 1, Decisions: repostate.DecisionList{{Operation: operation}}}), nil
}

func listUserChanges(record *repostate.Record) []logevent.Event {
	return slices.DeleteFunc(logevent.ListEvents(record), func(event logevent.Event) bool { return !event.IsUserChange() })
}
