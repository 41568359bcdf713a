package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrObjectFormat reports an object ID that no repository of the purged name can hold.
var ErrObjectFormat = errors.New("has another object format than the repository")

// ErrNoDeletion reports an invalid element of Request.DeletionSlots.
var ErrNoDeletion = errors.New("deleted no repository, or one that was restored since")

// ErrNoUnfinishedPurge is the error of Request.ObjectsOf for a name without a record.
var ErrNoUnfinishedPurge = errors.New("no unfinished purge searches for git objects")

// prepareTarget plans what this purge and the unfinished earlier ones must remove, and records that.
func (p *purgeRun) prepareTarget(ctx context.Context, target *purgeTarget, network []reponame.Name) error {
	name := target.initial.Name
	if err := cmp.Or(p.checkObjectFormats(ctx, target.initial, network), p.request.checkDeletionSlots(ctx, target.initial)); err != nil {
		return err
	}
	if len(p.request.ObjectIDs)+len(p.request.LFSObjectIDs) > 0 {
		if _, err := job.RetrySuperseded(func() (struct{}, error) { return struct{}{}, p.completeStatedObjects(ctx, name, network) }); err != nil {
			return err
		}
	}
	// The caller states the same objects again, so such a purge continues only the records without objects.
	earlier, recordKeys, err := inventory.LoadUnfinishedPurges(ctx, p.Environment, name, p.request.hasOnlyStatedObjects())
	if target.recordKeys = recordKeys; err != nil {
		return err
	}
	target.plan, err = job.RetrySuperseded(func() (purgePlan, error) { return p.planPurge(ctx, name, p.request, earlier, network) })
	if err != nil {
		return err
	}
	if err := p.checkUnreachable(ctx, name, p.request.ObjectIDs, target.plan.ObjectIDs); err != nil && len(p.request.DeletionSlots) == 0 {
		return err
	}
	record := &target.plan.Record
	if record.Names = append(record.Names, name); len(p.targets) == 1 { // The records of several targets would grow with the square of their count.
		record.Names = append(record.Names, network...)
	}
	if record.Names = slices.Compact(slices.Sorted(slices.Values(record.Names))); p.request.hasOnlyStatedObjects() || max(len(record.Names), len(network)) == 1 && len(p.request.lostFiles) == 0 {
		return nil
	}
	if err := inventory.StorePurgeRecord(ctx, p.Environment, name, *record); err != nil {
		return err
	}
	key, earlierKeys := keys.GetPurgeKey(name, record.Encode()), target.recordKeys
	target.recordKeys = []string{key}
	return p.Store.Delete(ctx, slices.DeleteFunc(earlierKeys, func(earlierKey string) bool { return earlierKey == key })...)
}

// maxNamedRefCount bounds the refs that ErrReachable names.
const maxNamedRefCount = 10

// checkUnreachable returns ErrReachable, with the refs of the last repository of name that cause it, unless unreachableIDs has all of ids.
func (p *Purger) checkUnreachable(ctx context.Context, name reponame.Name, ids []object.ID, unreachableIDs inventory.ObjectIDs) error {
	reachableIDs := slices.DeleteFunc(slices.Clone(ids), unreachableIDs.Contains)
	if len(reachableIDs) == 0 {
		return nil
	}
	example := reachableIDs[0]
	current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
	var refNames []string
	if err == nil && current.Repository != nil {
		refNames, err = inventory.ListReachingRefs(ctx, current, inventory.NewObjectIDs(reachableIDs), maxNamedRefCount+1)
	}
	if err != nil || len(refNames) == 0 { // The refs have changed, or cannot be read now.
		return fmt.Errorf("%w %s; rewrite or delete that ref of %s first", ErrReachable, example, name)
	} else if len(refNames) > maxNamedRefCount {
		refNames[maxNamedRefCount] = "and more"
	}
	return fmt.Errorf("%w %s; first rewrite or delete these refs of %s: %s", ErrReachable, example, current.Name, strings.Join(refNames, ", "))
}

// checkDeletionSlots accepts a deletion whose repository is already gone, so that a purge can be repeated.
func (r Request) checkDeletionSlots(ctx context.Context, repo lineage.SyncedRepository) error {
	for _, slot := range r.DeletionSlots {
		incarnations, err := repo.NameHistory.LoadIncarnations(ctx, repo.State)
		if err != nil {
			return err
		}
		deleted, _ := incarnations.FindBySlot(slot - 1) // A deletion has observed an earlier slot with the repository.
		if latest, _ := incarnations.FindLatest(deleted.RepositoryID); slot == 0 || latest.DeletedSlot != slot || latest.Rename.Target != "" {
			return fmt.Errorf("slot %d of %s %w; see: packlog log %[2]s", slot, repo.Name, ErrNoDeletion)
		}
	}
	return nil
}

// checkObjectFormats compares the stated IDs with the packs of repo or, if it has none, with those of its relatives.
func (p *purgeRun) checkObjectFormats(ctx context.Context, repo lineage.SyncedRepository, network []reponame.Name) error {
	if len(p.request.ObjectIDs) == 0 || p.request.ObjectsOf != "" {
		return nil
	}
	formats := listObjectFormats(repo.State)
	if len(formats) == 0 {
		relatives, err := lineage.SyncRepositories(ctx, p.Environment, network)
		if err != nil {
			return err
		}
		for _, relative := range relatives {
			formats = append(formats, listObjectFormats(relative.State)...)
		}
	}
	for _, id := range p.request.ObjectIDs {
		if len(formats) > 0 && !slices.ContainsFunc(formats, func(format object.Format) bool { return format.Size() == len(id.Bytes()) }) {
			return fmt.Errorf("the ID %s %w %s, which uses %s; run 'git hash-object' inside a clone, or name a Git LFS object with --lfs-object", id, ErrObjectFormat, repo.Name, formats[0])
		}
	}
	return nil
}

// listObjectFormats returns the formats of the existing repository of state, and of the packs that it keeps for earlier ones.
func listObjectFormats(state *repostate.State) (formats []object.Format) {
	if state.Exists() && !state.FormatIsUndecided {
		formats = append(formats, state.Format)
	}
	for _, retained := range state.Retained {
		if summary, err := storedpack.ParseSummary(retained.Pack.Summary); err == nil && !retained.Pack.IsLFSPrefix() && !slices.Contains(formats, summary.Format) {
			formats = append(formats, summary.Format)
		}
	}
	return formats
}

// LoadUnfinishedPurge returns the record with the objects for which a purge of every unreachable object of name has found holders.
func (p *Purger) LoadUnfinishedPurge(ctx context.Context, name reponame.Name) (inventory.Record, error) {
	record, _, err := inventory.LoadUnfinishedPurges(ctx, p.Environment, name, false)
	if err == nil {
		record.ObjectIDs, err = p.excludeReachableObjects(ctx, name, record.ObjectIDs)
	}
	if err == nil && len(record.ObjectIDs) == 0 {
		err = fmt.Errorf("%w of %s", ErrNoUnfinishedPurge, name)
	}
	return record, err
}

// excludeReachableObjects returns those of ids that no ref of the last repository of name reaches.
func (p *Purger) excludeReachableObjects(ctx context.Context, name reponame.Name, ids inventory.ObjectIDs) (inventory.ObjectIDs, error) {
	return job.RetrySuperseded(func() (inventory.ObjectIDs, error) {
		current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
		if err != nil {
			return nil, err
		}
		return inventory.ExcludeReachable(ctx, current, ids)
	})
}

// updateRecords ends the purge of target. The remedy for a holder may remove its pin, so the next purge of the
// same objects needs its name in order to find a delayed upload there.
func (p *purgeRun) updateRecords(ctx context.Context, target *purgeTarget) error {
	var record inventory.Record
	for _, holder := range target.Holders {
		record.Names = append(record.Names, holder.Repository)
	}
	switch isRemedy := len(p.request.DeletionSlots) > 0 || p.request.ObjectsOf != ""; {
	case !p.request.hasOnlyStatedObjects() && len(target.Holders) > 0, p.request.hasOnlyStatedObjects() && isRemedy:
		return nil
	case p.request.KeepsOtherObjects && target.plan.hasEarlierObjects && len(target.unrelatedIDs) > 0: // They may be holders of the earlier purge.
		return nil
	case len(target.Holders) > 0:
		return inventory.StorePurgeRecord(ctx, p.Environment, target.initial.Name, record)
	}
	return p.Store.Delete(ctx, target.recordKeys...)
}
