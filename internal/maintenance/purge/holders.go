package purge

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Holder is a repository that keeps purged objects in the bucket until it is purged too.
type Holder struct {
	Repository reponame.Name `json:"repository"`
	// IsDeleted means that the objects are kept for restoring the repositories of that name that were deleted in DeletionSlots.
	IsDeleted     bool     `json:"deleted"`
	DeletionSlots []uint64 `json:"deletion_slots,omitempty"`
	ObjectCount   int      `json:"objects"`
	// ExampleID is one of the objects, if there is any.
	ExampleID string `json:"example_object"`
	// HasLFSObjects means that LFSObjectCount is not 0. ExampleLFSObject is the SHA-256 of one of those objects.
	HasLFSObjects    bool   `json:"lfs_objects,omitempty"`
	LFSObjectCount   int    `json:"lfs_object_count,omitempty"`
	ExampleLFSObject string `json:"example_lfs_object,omitempty"`
	// IsUnproven means that the objects may be its own, because a transfer has no record or a log has lost its creation.
	IsUnproven bool `json:"unproven,omitempty"`
}

// searchScope is what one target must remove.
type searchScope struct {
	ids inventory.ObjectIDs
	// isUnproven means that ids may have objects of another tenant.
	isUnproven bool
	// currentName is that of the target's last repository, if that exists.
	currentName reponame.Name
	// roots and idsByRoot are those of the plan. A pack with another root in packRoots makes no repository a holder.
	roots     []repositoryRoot
	idsByRoot map[repositoryRoot]inventory.ObjectIDs
	packRoots packRoots
}

// packMatches maps the key of a pack to the purged objects in it.
type packMatches map[string][]object.ID

// findHolders returns the members of network that have something of scope in a live or restorable pack.
// If there is none, it returns those that have it in a pack whose pin is yet to be released.
func (m packMatches) findHolders(network []lineage.SyncedRepository, scope searchScope) (holders []Holder) {
	var pinned []Holder
	for _, member := range network {
		holder, isHolder := m.newHolder(member.Name, member.State.ListLiveAndPinnedPacks(), scope)
		if !isHolder {
			continue
		}
		pinned = append(pinned, holder)
		if holder, isHolder = m.newHolder(member.Name, member.State.Packs, scope); isHolder {
			holders = append(holders, holder)
		}
		if holder, isHolder = m.newHolder(member.Name, listRestorablePacks(member.State), scope); isHolder {
			holder.IsDeleted, holder.DeletionSlots = true, m.listDeletionSlots(member, scope)
			holders = append(holders, holder)
		}
	}
	if len(holders) == 0 {
		return pinned
	}
	return holders
}

// listDeletionSlots returns the slots that deleted those repositories of member which have something of scope.
func (m packMatches) listDeletionSlots(member lineage.SyncedRepository, scope searchScope) (slots []uint64) {
	for _, pin := range member.State.Pins {
		if pin.Holder != "" {
			continue
		}
		if _, isHolder := m.newHolder(member.Name, member.State.GetDeletedPacks(pin.ID), scope); isHolder {
			slots = append(slots, pin.Slot)
		}
	}
	return slots
}

func appendProtectedPacks(list []inventory.ProtectedPack, owner lineage.SyncedRepository, packs []*repostate.Pack) []inventory.ProtectedPack {
	for _, pack := range packs {
		list = append(list, inventory.ProtectedPack{Pack: pack, Owner: owner})
	}
	return list
}

// searchPacks reads the index of each of packs once, however many forks share it. It modifies packs.
func (p *Purger) searchPacks(ctx context.Context, packs []inventory.ProtectedPack, ids inventory.ObjectIDs) (packMatches, error) {
	matches := make(packMatches)
	if len(ids) == 0 {
		return matches, nil
	}
	packs = slices.DeleteFunc(packs, func(pack inventory.ProtectedPack) bool {
		_, isListed := matches[pack.Key]
		matches[pack.Key] = nil
		return isListed
	})
	lists, err := job.MapConcurrently(ctx, p.CollectionConcurrency, packs, func(ctx context.Context, pack inventory.ProtectedPack) ([]object.ID, error) {
		stored, err := inventory.FindStoredObjectIDs(ctx, pack.Owner, pack.Pack, ids)
		if errors.Is(err, odb.ErrPackMissing) {
			return nil, nil
		}
		return stored, err
	})
	for index, pack := range packs {
		matches[pack.Key] = lists[index]
	}
	return matches, err
}

// newHolder describes what packs have of scope, and reports whether that is anything.
func (m packMatches) newHolder(name reponame.Name, packs []*repostate.Pack, scope searchScope) (Holder, bool) {
	holder := Holder{Repository: name}
	var held []object.ID
	for _, pack := range packs {
		for _, id := range m[pack.Key] {
			if root := scope.packRoots[name][pack.Key]; scope.ids.Contains(id) && !scope.isUnrelated(root, id) {
				held, holder.IsUnproven = append(held, id), holder.IsUnproven || !scope.isProven(root)
			}
		}
	}
	if held = inventory.NewObjectIDs(held); len(held) > 0 {
		holder.ObjectCount, holder.ExampleID = len(held), held[0].String()
	}
	return holder, len(held) > 0
}

func listRestorablePacks(state *repostate.State) (packs []*repostate.Pack) {
	for _, pin := range state.Pins {
		if pin.Holder == "" {
			packs = append(packs, state.GetDeletedPacks(pin.ID)...)
		}
	}
	return packs
}
