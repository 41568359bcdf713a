package maintenance

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// collectLostNames deletes the copies under each free name that only the announcement of a pin connects to network.
// A backup that overlapped a fork or rename has those without the pin and the log. It must precede the deletion of the announcements.
func (m *Maintainer) collectLostNames(ctx context.Context, network []reponame.Name) error {
	isVisited := make(map[reponame.Name]bool)
	for _, name := range network {
		isVisited[name] = true
	}
	var lostNames []syncedRepository
	for level := slices.Sorted(maps.Keys(isVisited)); len(level) > 0; {
		holders, err := mapConcurrently(ctx, m.options.CollectionConcurrency, level, m.listAnnouncedHolders)
		if err != nil {
			return err
		}
		level = nil
		for _, name := range slices.Concat(holders...) {
			if isVisited[name] {
				continue
			}
			holder, err := m.syncRepository(ctx, name)
			if err != nil {
				return err
			}
			if isVisited[name] = true; !holder.state.Exists() {
				lostNames, level = append(lostNames, holder), append(level, name)
			}
		}
	}
	for _, lost := range slices.Backward(lostNames) { // After a crash, the remaining names are still connected.
		if _, err := m.deleteCopies(ctx, lost, nil); err != nil {
			return err
		}
	}
	return nil
}

// listAnnouncedHolders returns the holders of the pins that are announced under name, and that its state lacks.
func (m *Maintainer) listAnnouncedHolders(ctx context.Context, name reponame.Name) ([]reponame.Name, error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	run := &collection{Maintainer: m, repository: repo.Repository, policy: purgePolicy}
	objects, _, err := run.listStoredObjects(ctx)
	if err != nil {
		return nil, err
	}
	holders, err := run.listUnpinnedHolders(ctx, objects)
	return slices.Sorted(maps.Values(holders)), err
}
