package purge

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// version1History is what a purge needs from the operations of format version 1. That
// release removed the pin of a fork that had copied its objects, and recorded no dropped objects.
type version1History struct {
	linkedNames       []reponame.Name
	hasDeletion       bool
	hasDroppedObjects bool
}

// readVersion1History does without a lost or damaged first slot, unless version 1 wrote the second.
// That release has then at most created the repository, and has removed neither a pin nor an object.
func readVersion1History(ctx context.Context, repo lineage.SyncedRepository) (version1History, error) {
	history, err := readVersion1Slots(ctx, repo)
	if errors.Is(err, repostate.ErrDamaged) && repo.State.Slot > 1 {
		if second, secondErr := repo.Log.History.ReadRecord(ctx, 2); secondErr == nil && second.EarlierVersion != 1 && !second.IsLost {
			return version1History{}, nil
		}
	}
	return history, err
}

func readVersion1Slots(ctx context.Context, repo lineage.SyncedRepository) (history version1History, _ error) {
	for record, err := range repo.Log.History.ReadRecords(ctx, 1, repo.State.Slot) {
		if err != nil || record.EarlierVersion != 1 {
			return history, err
		}
		for _, decision := range record.Decisions {
			if decision.Verdict.IsAccepted() {
				history.addOperation(decision.Operation)
			}
		}
	}
	return history, nil
}

func (h *version1History) addOperation(operation *repostate.Operation) {
	switch {
	case operation.AddPin != nil:
		h.linkedNames = append(h.linkedNames, operation.AddPin.Holder)
	case operation.Create != nil && operation.Create.Source != nil:
		h.linkedNames = append(h.linkedNames, operation.Create.Source.Name)
	case operation.Delete != nil:
		h.hasDeletion = true
	case operation.Condemn != nil && len(operation.Condemn.Inputs) > 0, operation.Unpin != nil && h.hasDeletion:
		h.hasDroppedObjects = true
	}
}

// loadVersion1Histories returns the history of each of names and of each relative, including those whose pins version 1 removed.
func (p *purgeRun) loadVersion1Histories(ctx context.Context, names []reponame.Name) (map[reponame.Name]version1History, error) {
	histories := make(map[reponame.Name]version1History)
	isLoaded := func(name reponame.Name) bool { _, found := histories[name]; return found }
	for ; len(names) > 0; names = slices.DeleteFunc(names, isLoaded) {
		network, err := lineage.LoadForkNetwork(ctx, p.Environment, names, p.isPinOfSibling)
		if err != nil {
			return nil, err
		}
		network = slices.DeleteFunc(network, func(member lineage.SyncedRepository) bool { return isLoaded(member.Name) })
		loaded, err := job.MapConcurrently(ctx, p.CollectionConcurrency, network, readVersion1History)
		if err != nil {
			return nil, err
		}
		for index, member := range network {
			histories[member.Name], names = loaded[index], append(names, loaded[index].linkedNames...)
		}
	}
	return histories, nil
}

// listUnverifiedRelatives returns the relatives that store packs, if version 1 has dropped objects of name, or it has lost a pack.
func (p *purgeRun) listUnverifiedRelatives(ctx context.Context, name reponame.Name, histories map[reponame.Name]version1History) (relatives []reponame.Name, _ error) {
	scope, err := p.loadPurgeScope(ctx, name, p.request)
	hasUnknownObjects := false
	for _, purged := range scope {
		for _, segment := range purged.segments {
			hasLostPack, err := inventory.HasLostPack(ctx, p.Environment, segment)
			if err != nil {
				return nil, err
			}
			hasUnknownObjects = hasUnknownObjects || hasLostPack || histories[segment.Name].hasDroppedObjects
		}
	}
	if err != nil || !hasUnknownObjects {
		return nil, err
	}
	network, err := lineage.LoadForkNetwork(ctx, p.Environment, slices.Collect(maps.Keys(histories)), p.isPinOfSibling)
	for _, member := range network {
		if member.Name != name && len(member.State.Packs)+len(listRestorablePacks(member.State)) > 0 {
			relatives = append(relatives, member.Name)
		}
	}
	return relatives, err
}
