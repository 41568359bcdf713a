package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// logSegment is the part of a name's log that belongs to one repository.
type logSegment struct {
	syncedRepository
	// incarnation is one of that repository, and incarnations holds those of every repository of the name.
	incarnation  repository.Incarnation
	incarnations repository.Incarnations
}

func (s logSegment) containsSlot(slot uint64) bool {
	incarnation, _ := s.incarnations.FindByCreation(slot)
	return incarnation.RepositoryID == s.incarnation.RepositoryID
}

// listProtectedPacks returns the live and pinned packs that the repository had under this name.
func (s logSegment) listProtectedPacks() []*repostate.Pack {
	return slices.DeleteFunc(s.state.GetProtectedPacks(), func(pack *repostate.Pack) bool {
		incarnation, _ := s.incarnations.FindBySequence(pack.AddedAt)
		return incarnation.RepositoryID != s.incarnation.RepositoryID
	})
}

func (s logSegment) locateRepository(ctx context.Context) (repository.Successor, error) {
	return s.LocateRepository(ctx, s.state, s.incarnation.CreatedSlot)
}

// loadAncestry returns the former names of the repository of incarnation, and the repositories from which it
// descends by a fork, nearest first. It follows the creations in the logs, which outlast their pins.
func (m *Maintainer) loadAncestry(ctx context.Context, incarnation repository.Incarnation) (formerNames, sources []logSegment, _ error) {
	// Logs that were restored from a backup may lack the pins, and so form a cycle.
	for isVisited := map[repostate.Source]bool{{}: true}; !isVisited[incarnation.Source]; {
		isVisited[incarnation.Source] = true
		repo, err := m.syncRepository(ctx, incarnation.Source.Name)
		if err != nil {
			return nil, nil, err
		}
		segment := logSegment{syncedRepository: repo}
		if segment.incarnations, err = repo.LoadRepositoryIDs(ctx, repo.state); err != nil {
			return nil, nil, err
		}
		segment.incarnation, _ = segment.incarnations.FindBySequence(incarnation.Source.PinID)
		if incarnation.IsRenameTarget && len(sources) == 0 {
			formerNames = append(formerNames, segment)
		} else {
			sources = append(sources, segment)
		}
		incarnation = segment.incarnation
	}
	return formerNames, sources, nil
}
