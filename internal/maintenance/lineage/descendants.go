package lineage

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListDescendants returns the sorted names of the existing and restorable repositories that depend on a pin of owner, also through deleted ones.
func ListDescendants(ctx context.Context, env *job.Environment, owner SyncedRepository) (names []reponame.Name, _ error) {
	type ownedPin struct {
		owner reponame.Name
		pin   repostate.Pin
	}
	var pending []ownedPin
	for _, pin := range owner.State.Pins {
		pending = append(pending, ownedPin{owner.Name, pin})
	}
	cache := StateCache{}
	for isVisited := map[ownedPin]bool{}; len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		if next.pin.Holder == "" {
			names = append(names, next.owner)
			continue
		} else if isVisited[next] {
			continue
		}
		isVisited[next] = true
		holder, err := SyncRepositoryOnce(ctx, env, cache, next.pin.Holder)
		if err != nil {
			return nil, err
		}
		isOfPin := func(source repostate.Source) bool {
			return source.Name == next.owner && repository.IsPinOfSource(next.pin, holder.Name, holder.State, source)
		}
		if source, _, err := holder.findSourceAt(ctx, holder.State.Sequence); err != nil {
			return nil, err
		} else if holder.State.Exists() && isOfPin(source) {
			names = append(names, holder.Name)
			continue
		}
		for _, pin := range holder.State.Pins {
			if source, _, err := holder.findSourceOfPin(ctx, pin); err != nil {
				return nil, err
			} else if isOfPin(source) {
				pending = append(pending, ownedPin{holder.Name, pin})
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}
