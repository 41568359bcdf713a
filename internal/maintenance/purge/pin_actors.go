package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RemovePinActors removes the actors from the pins that RecordRelatedLogs has found for the names of namespace, with one Reset in each source.
// It continues after an error, and EraseRelatedLogs then reports that source.
func (p *Purger) RemovePinActors(ctx context.Context, namespace string) error {
	slotsByLog, err := p.listRecordedSlots(ctx, keys.RelatedLogsRoot+namespace+"/")
	if err != nil {
		return err
	}
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(slotsByLog)) {
		if err := p.removePinActorsFromLog(ctx, name, slotsByLog[name]); err != nil {
			errs = append(errs, fmt.Errorf("remove the actors of forks from the log of %s: %w", name, err))
		}
	}
	return errors.Join(errs...)
}

// maxResetAttemptCount bounds the attempts that concurrent Resets may outdate.
const maxResetAttemptCount = 5

func (p *Purger) removePinActorsFromLog(ctx context.Context, name reponame.Name, slots []uint64) error {
	for attemptCount := 1; ; attemptCount++ {
		repo, err := lineage.SyncRepository(ctx, p.Environment, name)
		if err != nil {
			return err
		}
		pinSlots, _, err := p.classifyRelatedSlots(ctx, repo, slots)
		if err != nil || len(pinSlots) == 0 {
			return err
		}
		logs := repolog.NewClient(p.Store, repolog.Options{Logger: p.Logger, ReadWallClock: p.Clock.ReadTime})
		err = repair.RemovePinActors(ctx, p.Store, logs, name, pinSlots)
		if logs.Close(); !errors.Is(err, repair.ErrPlanOutdated) || attemptCount == maxResetAttemptCount {
			return err
		}
	}
}

// classifyRelatedSlots returns those of slots that still have the actor of a pin, in the history or in their stored
// bytes, and reports whether another one begins the history of a repository. It ignores erased slots, and those that a recovered log lacks.
func (p *Purger) classifyRelatedSlots(ctx context.Context, repo lineage.SyncedRepository, slots []uint64) (pinSlots []uint64, hasCreation bool, _ error) {
	isPin := func(decision repostate.Decision) bool { return decision.Operation.AddPin != nil }
	for _, slot := range slots {
		if repo.State.LastReset.ErasesSlot(slot) || slot > repo.State.Slot {
			continue
		}
		record, err := repo.Log.History.ReadRecord(ctx, slot)
		if err != nil {
			return nil, false, err
		} else if !slices.ContainsFunc(record.Decisions, isPin) {
			hasCreation = true
			continue
		}
		hasActor := slices.ContainsFunc(record.Decisions, repair.HasPinActor)
		if !hasActor && repo.State.LastReset.SupersedesSlot(slot) {
			frame, err := p.Store.Get(ctx, keys.GetSlotKey(repo.Name, slot), objstore.Range{})
			if err != nil {
				return nil, false, err
			}
			stored, err := repostate.DecodeRecord(frame, slot)
			hasActor = err != nil || slices.ContainsFunc(stored.Decisions, repair.HasPinActor)
		}
		if hasActor {
			pinSlots = append(pinSlots, slot)
		}
	}
	return pinSlots, hasCreation, nil
}
