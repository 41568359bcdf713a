package purge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// lfsMatch holds the keys of purged Git LFS objects under one prefix, and who has them.
type lfsMatch struct {
	objects []inventory.StoredLFSObject
	lineage.LFSUsage
}

func (m lfsMatch) getPrefix() string { return m.objects[0].Prefix }

// listLFSPrefixes returns the prefixes that members protect, and that of each purged repository, whose only upload may have crashed.
func (p *purgeRun) listLFSPrefixes(members []lineage.SyncedRepository) (prefixes []string) {
	for _, member := range members {
		prefixes = append(prefixes, member.State.ListProtectedLFSPrefixes()...)
	}
	for _, target := range p.listActiveTargets() {
		if state := target.initial.State; state.Exists() {
			prefixes = append(prefixes, keys.GetLFSPrefix(target.initial.Name, state.CreatedSlot))
		}
	}
	return prefixes
}

// searchLFSKeys finds the keys of the Git LFS objects among ids under the prefixes of network.
func (p *purgeRun) searchLFSKeys(ctx context.Context, network []lineage.SyncedRepository, ids inventory.ObjectIDs) ([]lfsMatch, error) {
	if !slices.ContainsFunc(ids, inventory.MayBeLFSObjectID) {
		return nil, nil
	}
	stored, err := inventory.ListStoredLFSObjects(ctx, p.Environment, p.listLFSPrefixes(network))
	if err != nil {
		return nil, err
	}
	for _, target := range p.targets { // A backup may have one that the bucket has lost.
		stored = append(stored, target.retiredLFSObjects...)
	}
	slices.SortFunc(stored, func(left, right inventory.StoredLFSObject) int { return cmp.Compare(left.Key, right.Key) })
	objectsByPrefix, namesByPrefix := make(map[string][]inventory.StoredLFSObject), make(map[string][]reponame.Name)
	for _, lfsObject := range slices.CompactFunc(stored, func(left, right inventory.StoredLFSObject) bool { return left.Key == right.Key }) {
		if ids.Contains(lfsObject.ID) {
			objectsByPrefix[lfsObject.Prefix] = append(objectsByPrefix[lfsObject.Prefix], lfsObject)
		}
	}
	for _, member := range network { // That includes the forks which have a link in place of a pin.
		for _, prefix := range member.State.ListProtectedLFSPrefixes() {
			namesByPrefix[prefix] = append(namesByPrefix[prefix], member.Name)
		}
	}
	return parallel.Map(ctx, p.pool, slices.Sorted(maps.Keys(objectsByPrefix)), func(ctx context.Context, prefix string) (match lfsMatch, err error) {
		var lfsKeys []keys.LFSKey
		for _, lfsObject := range objectsByPrefix[prefix] {
			lfsKeys = append(lfsKeys, lfsObject.LFSKey)
		}
		if match.objects, err = objectsByPrefix[prefix], p.fenceUnregisteredKeys(ctx, lfsKeys); err == nil {
			match.LFSUsage, err = lineage.FindLFSUsers(ctx, p.Environment, lfsKeys, namesByPrefix[prefix])
		}
		return match, err
	})
}

// fenceUnregisteredKeys makes the upload of one of lfsKeys, which may have crashed or be paused, start again under another key.
func (p *Purger) fenceUnregisteredKeys(ctx context.Context, lfsKeys []keys.LFSKey) error {
	owner, err := lineage.SyncRepository(ctx, p.Environment, lfsKeys[0].Repository)
	if err != nil || !owner.State.Exists() ||
		!slices.ContainsFunc(lfsKeys, func(key keys.LFSKey) bool { return !owner.State.IsLFSKeyFenced(key) && !owner.State.HasLFSKey(key) }) {
		return err
	}
	_, err = job.SubmitUpload(ctx, owner.Repository, repostate.Operation{ValidatedAt: owner.State.Slot, CondemnLFSObjects: &repostate.CondemnLFSObjects{}}, nil)
	return err
}

// deleteUnusedLFSKeys first tells the backups, through each log that protects them. It returns the names of those logs.
// A crash before the DELETE leaves keys that a repetition finds by their listing.
func (p *Purger) deleteUnusedLFSKeys(ctx context.Context, match lfsMatch) (changedNames []reponame.Name, _ error) {
	var unusedKeys []string
	for index := range roaring.Values(match.Unused) {
		unusedKeys = append(unusedKeys, match.objects[index].Key)
	}
	owner := match.objects[0].Repository
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(match.FormerUsers)), func(name reponame.Name) bool { return name == owner })
	for batch := range slices.Chunk(unusedKeys, repostate.MaxLFSObjectsPerRemoval) {
		var formerUsers []repostate.LogSlot
		for _, name := range append(others, owner) {
			slot, release := match.FormerUsers[name].Slot, &repostate.ReleaseLFSKeys{Keys: batch}
			if name == owner {
				release.FormerUsers = formerUsers
			}
			if match.FormerUsers[name].MayProtectKeys {
				result, err := job.SubmitUpload(ctx, p.OpenRepository(name), repostate.Operation{ValidatedAt: slot, ReleaseLFSKeys: release}, nil)
				if err != nil {
					return nil, err
				}
				slot, changedNames = result.Slot, append(changedNames, name)
			}
			formerUsers = append(formerUsers, repostate.LogSlot{Name: name, Slot: slot})
		}
		if err := p.Store.Delete(ctx, batch...); err != nil {
			return nil, err
		}
	}
	return changedNames, nil
}

// addLFSHolders returns holders with the Git LFS objects of scope that the members of network have.
func addLFSHolders(holders []Holder, matches []lfsMatch, scope searchScope) []Holder {
	heldIDs := make(map[lineage.LFSUser][]object.ID)
	isUnproven := make(map[lineage.LFSUser]bool)
	for _, match := range matches {
		for user, indexes := range match.Users {
			roots, isInNetwork := scope.packRoots[user.Name]
			for index := range roaring.Values(indexes) {
				if id, root := match.objects[index].ID, roots[match.getPrefix()]; isInNetwork && scope.ids.Contains(id) && !scope.isUnrelated(root, id) {
					heldIDs[user], isUnproven[user] = append(heldIDs[user], id), isUnproven[user] || !scope.isProven(root)
				}
			}
		}
	}
	idsByHolder := make(map[int][]object.ID)
	for _, user := range slices.SortedFunc(maps.Keys(heldIDs), func(left, right lineage.LFSUser) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.DeletionSlot, right.DeletionSlot))
	}) {
		index := slices.IndexFunc(holders, func(holder Holder) bool {
			return holder.Repository == user.Name && holder.IsDeleted == (user.DeletionSlot > 0)
		})
		if index < 0 {
			index, holders = len(holders), append(holders, Holder{Repository: user.Name, IsDeleted: user.DeletionSlot > 0})
		}
		holders[index].IsUnproven = holders[index].IsUnproven || isUnproven[user]
		if idsByHolder[index] = append(idsByHolder[index], heldIDs[user]...); user.DeletionSlot > 0 {
			holders[index].DeletionSlots = slices.Compact(slices.Sorted(slices.Values(append(holders[index].DeletionSlots, user.DeletionSlot))))
		}
	}
	for index, ids := range idsByHolder {
		ids = inventory.NewObjectIDs(ids)
		holders[index].HasLFSObjects, holders[index].LFSObjectCount, holders[index].ExampleLFSObject = true, len(ids), ids[0].String()
	}
	return holders
}
