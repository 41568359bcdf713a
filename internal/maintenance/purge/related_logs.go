package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrRelatedLogRemains reports a log in another namespace that holds actors or ref names of an erased repository.
var ErrRelatedLogRemains = errors.New("actors or ref names remain in a log that another repository shares")

func isInSameNamespace(left, right reponame.Name) bool {
	return left.GetNamespace() == right.GetNamespace()
}

// RecordRelatedLogs stores what logs of other namespaces hold of the repositories that were deleted under name.
// It must precede every erasure in the namespace, which removes the creations that lead to those logs.
// Without creations, the result of ScanCreations, it finds only the forks that have a pin or a link.
func (p *Purger) RecordRelatedLogs(ctx context.Context, name reponame.Name, creations CreationIndex) error {
	scope, err := p.loadPurgeScope(ctx, name, Request{})
	if err != nil {
		return err
	}
	if err := p.recordForkLogs(ctx, name, scope, creations); err != nil {
		return err
	}
	for _, purged := range scope {
		if !purged.isDeleted || !isInSameNamespace(purged.segments[len(purged.segments)-1].Name, name) {
			continue
		}
		relatedSlots, err := listRelatedSlots(ctx, name, purged)
		if err != nil {
			return err
		}
		for _, related := range relatedSlots {
			if err := p.Store.Put(ctx, related.GetKey(), objstore.NewBody(nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

// listRelatedSlots returns each creation of purged under a former name in another namespace, and its pin in a source there if that has an actor.
func listRelatedSlots(ctx context.Context, name reponame.Name, purged purgedRepository) (relatedSlots []keys.RelatedSlot, _ error) {
	for _, segment := range purged.segments {
		for _, incarnation := range segment.Incarnations {
			if incarnation.RepositoryID == segment.Incarnation.RepositoryID && !isInSameNamespace(segment.Name, name) {
				relatedSlots = append(relatedSlots, keys.RelatedSlot{Name: name, Log: segment.Name, Slot: incarnation.CreatedSlot})
			}
		}
		if len(purged.sources) == 0 || segment.Incarnation.IsRenameTarget || isInSameNamespace(purged.sources[0].Name, name) {
			continue
		}
		if slot, err := findPinWithActor(ctx, segment, purged.sources[0]); err != nil {
			return nil, err
		} else if slot > 0 {
			relatedSlots = append(relatedSlots, keys.RelatedSlot{Name: name, Log: purged.sources[0].Name, Slot: slot})
		}
	}
	return relatedSlots, nil
}

// findPinWithActor returns the slot of source in which a release up to 0.4.0 has recorded who created fork, or 0.
func findPinWithActor(ctx context.Context, fork, source lineage.LogSegment) (uint64, error) {
	first, _ := fork.Incarnations.FindBySequence(fork.Incarnation.RepositoryID)
	creation, err := findOperation(ctx, fork, first.CreatedSlot, func(operation *repostate.Operation) bool { return operation.Create != nil })
	if creation == nil || creation.Create.Settings.OriginSlot > source.State.Slot {
		return 0, err
	}
	pin, err := findOperation(ctx, source, creation.Create.Settings.OriginSlot, func(operation *repostate.Operation) bool {
		return operation.AddPin != nil && operation.AddPin.Holder == fork.Name && operation.Actor != ""
	})
	if pin == nil {
		return 0, err
	}
	return creation.Create.Settings.OriginSlot, nil
}

// findOperation returns the first accepted operation of slot that matches, or nil.
func findOperation(ctx context.Context, segment lineage.LogSegment, slot uint64, matches func(*repostate.Operation) bool) (found *repostate.Operation, _ error) {
	for record, err := range segment.Log.History.ReadRecords(ctx, max(slot, 1), slot) {
		if err != nil {
			return nil, err
		}
		for _, decision := range record.Decisions {
			if found == nil && decision.Verdict.IsAccepted() && matches(decision.Operation) {
				found = decision.Operation
			}
		}
	}
	return found, nil
}

// EraseRelatedLogs erases each log that RecordRelatedLogs has found for name, if it holds no other repository.
// It returns ErrRelatedLogRemains for the others, until their own namespaces are erased.
// It deletes no record, because a running backup may have read a log before its erasure.
func (p *Purger) EraseRelatedLogs(ctx context.Context, name reponame.Name) error {
	slotsByLog, err := p.listRecordedSlots(ctx, keys.GetPrefix(keys.RelatedLogsRoot, name))
	if err != nil {
		return err
	}
	var remainingLogs []reponame.Name
	for _, log := range slices.Sorted(maps.Keys(slotsByLog)) {
		// A repository that was renamed within the namespace leads here from each of its names.
		if isErased, err := job.RetrySuperseded(func() (bool, error) { return p.eraseRelatedLog(ctx, log, slotsByLog[log]) }); err != nil {
			return fmt.Errorf("erase the log of the former name %s: %w", log, err)
		} else if !isErased {
			remainingLogs = append(remainingLogs, log)
		}
	}
	forkRecords, err := p.listForkRecords(ctx, name)
	if err != nil {
		return err
	}
	forkLogs, err := p.listUnerasedForkLogs(ctx, forkRecords)
	if err != nil {
		return err
	}
	if remainingLogs = slices.Compact(slices.Sorted(slices.Values(append(remainingLogs, forkLogs...)))); len(remainingLogs) == 0 {
		logs := slices.Collect(maps.Keys(slotsByLog))
		for _, record := range forkRecords {
			logs = append(logs, record.Log)
		}
		return p.checkLostSlots(ctx, logs)
	}
	// No command is printed: it would erase the log of every purged name of another tenant.
	return fmt.Errorf("its own log is erased, but %w: %v; those logs stay until the logs of their own namespaces are erased, "+
		"which skips a name while any repository, also an unrelated one, has it; or accept it by deleting the keys under %s",
		ErrRelatedLogRemains, remainingLogs, keys.GetPrefix(keys.RelatedLogsRoot, name))
}

// listRecordedSlots returns the sorted slots of each log that the records under prefix name, except those of forks.
func (p *Purger) listRecordedSlots(ctx context.Context, prefix string) (map[reponame.Name][]uint64, error) {
	slotsByLog := make(map[reponame.Name][]uint64)
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		if related, ok := keys.ParseRelatedSlotKey(info.Key); ok && !related.IsFork {
			slotsByLog[related.Log] = append(slotsByLog[related.Log], related.Slot)
		}
	}
	for log, slots := range slotsByLog {
		slotsByLog[log] = slices.Compact(slices.Sorted(slices.Values(slots)))
	}
	return slotsByLog, nil
}

// eraseRelatedLog erases the log of name if each of its repositories was created in one of slots. It also succeeds if slots hold only pins without actors.
func (p *Purger) eraseRelatedLog(ctx context.Context, name reponame.Name, slots []uint64) (isErased bool, _ error) {
	repo, err := lineage.SyncRepository(ctx, p.Environment, name)
	if err != nil {
		return false, err
	}
	pinSlots, hasCreation, err := p.classifyRelatedSlots(ctx, repo, slots)
	if err != nil && !errors.Is(err, repostate.ErrDamaged) { // An erasure also replaces a damaged slot.
		return false, err
	}
	isCommitted := err == nil && len(pinSlots) == 0 && !hasCreation
	if repo.State.Exists() || len(repo.State.Pins)+len(repo.State.Sources)+len(repo.State.Retained) > 0 {
		return isCommitted, nil
	}
	incarnations, err := repo.NameHistory.LoadIncarnations(ctx, repo.State)
	isOther := func(incarnation repository.Incarnation) bool {
		return !slices.Contains(slots, incarnation.CreatedSlot) && incarnation.CreatedSlot > repo.State.LastReset.LastErasureSlot
	}
	if err != nil || slices.ContainsFunc(incarnations, isOther) {
		return isCommitted, err
	}
	if holders, err := p.listLinkedHolders(ctx, name); err != nil || len(holders) > 0 {
		return isCommitted, err
	}
	return true, p.eraseSlots(ctx, repo) // After a crash, that replaces the remaining slots.
}
