package purge

import (
	"context"
	"errors"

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
	// IsDeleted means that the objects are kept for restoring a deleted repository of that name.
	IsDeleted   bool `json:"deleted"`
	ObjectCount int  `json:"objects"`
	// ExampleID is one of the objects.
	ExampleID string `json:"example_object"`
}

// packMatches maps the key of a pack to the purged objects in it.
type packMatches map[string][]object.ID

// findHolders returns the members of network that have one of ids in a live or restorable pack.
// If there is none, it returns those that have one in a pack whose pin is yet to be released.
func (p *Purger) findHolders(ctx context.Context, network []lineage.SyncedRepository, ids inventory.ObjectIDs) ([]Holder, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	matches, err := p.searchPacks(ctx, network, ids)
	if err != nil {
		return nil, err
	}
	var holders, pinned []Holder
	for _, member := range network {
		holders = matches.appendHolder(holders, Holder{Repository: member.Name}, member.State.Packs)
		holders = matches.appendHolder(holders, Holder{Repository: member.Name, IsDeleted: true}, listRestorablePacks(member.State))
		pinned = matches.appendHolder(pinned, Holder{Repository: member.Name}, member.State.GetProtectedPacks())
	}
	if len(holders) == 0 {
		return pinned, nil
	}
	return holders, nil
}

// searchPacks reads the index of each protected pack once, however many forks share it.
func (p *Purger) searchPacks(ctx context.Context, network []lineage.SyncedRepository, ids inventory.ObjectIDs) (packMatches, error) {
	var packs []inventory.ProtectedPack
	matches := make(packMatches)
	for _, member := range network {
		for _, pack := range member.State.GetProtectedPacks() {
			if _, isListed := matches[pack.Key]; !isListed {
				matches[pack.Key], packs = nil, append(packs, inventory.ProtectedPack{Pack: pack, Owner: member})
			}
		}
	}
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

// appendHolder appends holder if packs have a purged object.
func (m packMatches) appendHolder(holders []Holder, holder Holder, packs []*repostate.Pack) []Holder {
	var held []object.ID
	for _, pack := range packs {
		held = append(held, m[pack.Key]...)
	}
	if len(held) == 0 {
		return holders
	}
	held = inventory.NewObjectIDs(held)
	holder.ObjectCount, holder.ExampleID = len(held), held[0].String()
	return append(holders, holder)
}

func listRestorablePacks(state *repostate.State) (packs []*repostate.Pack) {
	for _, pin := range state.Pins {
		if pin.Holder == "" {
			packs = append(packs, state.GetDeletedPacks(pin.ID)...)
		}
	}
	return packs
}
