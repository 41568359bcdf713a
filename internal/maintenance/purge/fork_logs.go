package purge

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The creation of a fork or a new name lists the refs that it has copied, and outlasts its pin.

// repositoryKey identifies one repository in one log.
type repositoryKey struct {
	name         reponame.Name
	repositoryID uint64
}

func getRepositoryKey(segment lineage.LogSegment) repositoryKey {
	return repositoryKey{segment.Name, segment.Incarnation.RepositoryID}
}

// recordForkLogs stores a record for each descendant in another namespace of the repositories of name, whose purge has scope.
// It fails while a possible descendant has lost keys.
func (p *Purger) recordForkLogs(ctx context.Context, name reponame.Name, scope []purgedRepository, creations CreationIndex) error {
	var pending []lineage.LogSegment
	isQueued := map[repositoryKey]bool{}
	enqueueSegment := func(segment lineage.LogSegment) (isNew bool) {
		if isNew = !isQueued[getRepositoryKey(segment)]; isNew {
			isQueued[getRepositoryKey(segment)], pending = true, append(pending, segment)
		}
		return isNew
	}
	for index, purged := range scope {
		if own := purged.own; index == 0 { // A scope omits the earlier repositories that were renamed.
			for _, own.Incarnation = range own.Incarnations {
				enqueueSegment(own)
			}
		}
		if purged.isDeleted && isInSameNamespace(purged.segments[len(purged.segments)-1].Name, name) {
			for _, segment := range purged.segments {
				enqueueSegment(segment)
			}
		}
	}
	relatedNames := []reponame.Name{name}
	for ; len(pending) > 0; pending = pending[1:] {
		pins, err := listPlacedPins(ctx, pending[0])
		if err != nil {
			return fmt.Errorf("read the pins of %s: %w", pending[0].Name, err)
		}
		relatedNames = append(relatedNames, pending[0].Name)
		for _, pin := range pins {
			relatedNames = append(relatedNames, pin.Holder)
		}
		forks, related, err := p.listForks(ctx, pending[0], pins, creations)
		if err != nil {
			return fmt.Errorf("find the forks of %s: %w", pending[0].Name, err)
		}
		for _, fork := range forks {
			if enqueueSegment(fork) {
				related = append(related, keys.RelatedSlot{Log: fork.Name, Slot: fork.Incarnation.CreatedSlot})
			}
		}
		if err := p.storeForkRecords(ctx, name, related); err != nil {
			return err
		}
	}
	return creations.lost.checkDescendants(relatedNames)
}

// storeForkRecords stores, as records of name, those of records whose log is in another namespace.
func (p *Purger) storeForkRecords(ctx context.Context, name reponame.Name, records []keys.RelatedSlot) error {
	for _, record := range records {
		if record.Name, record.IsFork = name, true; isInSameNamespace(record.Log, name) {
			continue
		} else if err := p.Store.Put(ctx, record.GetKey(), objstore.NewBody(nil)); err != nil {
			return err
		}
	}
	return nil
}

// listForks returns the repositories that were created from source, which has placed pins. For a holder whose log is
// damaged or erased, untraced has its possible creation, and the forks that its erasure has recorded.
func (p *Purger) listForks(ctx context.Context, source lineage.LogSegment, pins []*repostate.AddPin, creations CreationIndex) (forks []lineage.LogSegment, untraced []keys.RelatedSlot, _ error) {
	unpinnedHolders, err := p.listUnpinnedHolders(ctx, source.Name, creations)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range unpinnedHolders {
		holder, err := p.loadWholeLog(ctx, name)
		if err != nil && !errors.Is(err, repostate.ErrDamaged) {
			return nil, nil, err
		}
		forks = append(forks, listCreationsFromSource(holder, source)...)
	}
	for _, pin := range pins {
		holder, err := p.loadWholeLog(ctx, pin.Holder)
		creation := keys.RelatedSlot{Log: pin.Holder, Slot: pin.HolderSlot + 1}
		if errors.Is(err, repostate.ErrDamaged) {
			untraced = append(untraced, creation)
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if holder.State.LastReset.ErasesSlot(creation.Slot) {
			recorded, err := p.listForkRecords(ctx, pin.Holder)
			if err != nil {
				return nil, nil, err
			}
			untraced = append(append(untraced, creation), recorded...)
		}
		forks = append(forks, listCreationsFromSource(holder, source)...)
	}
	return forks, untraced, nil
}

func listCreationsFromSource(holder, source lineage.LogSegment) (forks []lineage.LogSegment) {
	for _, holder.Incarnation = range holder.Incarnations {
		pinned, _ := source.Incarnations.FindBySequence(holder.Incarnation.Source.PinID)
		if holder.Incarnation.Source.Name == source.Name && pinned.RepositoryID == source.Incarnation.RepositoryID {
			forks = append(forks, holder)
		}
	}
	return forks
}

// listPlacedPins returns every pin that the repository of segment has accepted. It skips the lost and damaged slots.
func listPlacedPins(ctx context.Context, segment lineage.LogSegment) (pins []*repostate.AddPin, _ error) {
	lastSlot := segment.State.Slot
	for _, incarnation := range segment.Incarnations {
		if incarnation.RepositoryID == segment.Incarnation.RepositoryID {
			lastSlot = segment.State.Slot
		} else {
			lastSlot = min(lastSlot, incarnation.CreatedSlot)
		}
	}
	for slot := max(segment.Incarnation.CreatedSlot, 1); slot <= lastSlot; {
		for record, err := range segment.Log.History.ReadRecords(ctx, slot, lastSlot) {
			if slot++; errors.Is(err, repostate.ErrDamaged) {
				break
			} else if err != nil {
				return nil, err
			}
			for _, decision := range record.Decisions {
				if decision.Operation.AddPin != nil && decision.Verdict.IsAccepted() {
					pins = append(pins, decision.Operation.AddPin)
				}
			}
		}
	}
	return pins, nil
}

func (p *Purger) listForkRecords(ctx context.Context, name reponame.Name) (records []keys.RelatedSlot, _ error) {
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.RelatedLogsRoot, name)}) {
		if err != nil {
			return nil, err
		}
		if record, ok := keys.ParseRelatedSlotKey(info.Key); ok && record.IsFork {
			records = append(records, record)
		}
	}
	return records, nil
}

// listUnerasedForkLogs returns the logs of those records whose stored creation is not yet replaced by an erasure.
func (p *Purger) listUnerasedForkLogs(ctx context.Context, records []keys.RelatedSlot) (logs []reponame.Name, _ error) {
	for _, record := range records {
		frame, err := objstore.CorruptionCheck{Store: p.Store}.Get(ctx, keys.GetSlotKey(record.Log, record.Slot), objstore.Range{})
		if errors.Is(err, objstore.ErrNotFound) { // A recovered log may end before the slot.
			if fork, err := lineage.SyncRepository(ctx, p.Environment, record.Log); err == nil && fork.State.Slot < record.Slot {
				continue
			}
		} else if err != nil && !errors.Is(err, objstore.ErrCorrupt) {
			return nil, err
		}
		if stored, err := repostate.DecodeRecord(frame, record.Slot); err != nil || !stored.IsErasure() {
			logs = append(logs, record.Log)
		}
	}
	return logs, nil
}
