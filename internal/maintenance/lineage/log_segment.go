package lineage

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LogSegment is the part of a name's log that belongs to one repository.
type LogSegment struct {
	SyncedRepository
	// Incarnation is one of that repository, and Incarnations holds those of every repository of the name.
	Incarnation  repository.Incarnation
	Incarnations repository.Incarnations
	// IsInferred means that the log has lost the pin, so Incarnation may not be the ancestor.
	IsInferred bool
}

func (s LogSegment) ContainsSlot(slot uint64) bool {
	incarnation, _ := s.Incarnations.FindByCreation(slot)
	return incarnation.RepositoryID == s.Incarnation.RepositoryID
}

// ListProtectedPacks returns the live and pinned packs that the repository had under this name.
func (s LogSegment) ListProtectedPacks() []*repostate.Pack {
	return slices.DeleteFunc(s.State.ListLiveAndPinnedPacks(), func(pack *repostate.Pack) bool {
		incarnation, _ := s.Incarnations.FindBySequence(pack.AddedAt)
		return incarnation.RepositoryID != s.Incarnation.RepositoryID
	})
}

func (s LogSegment) LocateSuccessor(ctx context.Context) (repository.Successor, error) {
	return s.LocateRepository(ctx, s.Incarnation.CreatedSlot)
}

// AppendUnpinnedRenames appends to segments, the names of a deleted repository in order, the later ones that LocateSuccessor
// omits because collection has removed the pins of their renames. It reads the logs, and stops at a lost or damaged slot.
func AppendUnpinnedRenames(ctx context.Context, env *job.Environment, segments []LogSegment) ([]LogSegment, error) {
	for isVisited := map[repository.Rename]bool{{}: true}; ; {
		last := segments[len(segments)-1]
		if len(last.ListProtectedPacks()) > 0 { // A pin remains, so LocateSuccessor has not stopped early.
			return segments, nil
		}
		incarnations, err := last.NameHistory.LoadIncarnations(ctx, last.State)
		latest, _ := incarnations.FindLatest(last.Incarnation.RepositoryID)
		var next LogSegment
		if err == nil && !isVisited[latest.Rename] {
			isVisited[latest.Rename] = true
			next, err = loadRenameTarget(ctx, env, latest.Rename)
		}
		if err != nil && !errors.Is(err, repostate.ErrDamaged) {
			return nil, err
		} else if err != nil || next.Incarnation.CreatedSlot == 0 {
			return segments, nil
		}
		segments = append(segments, next)
	}
}

// loadRenameTarget returns the segment that rename has created. Its Incarnation is zero if the log of the target lacks that creation.
func loadRenameTarget(ctx context.Context, env *job.Environment, rename repository.Rename) (segment LogSegment, err error) {
	if segment.SyncedRepository, err = SyncRepository(ctx, env, rename.Target); err != nil {
		return segment, err
	}
	created, err := rename.FindCreation(ctx, segment.Log, segment.State)
	if err != nil || created == nil {
		return segment, err
	}
	segment.Incarnations, err = segment.NameHistory.LoadRepositoryIDs(ctx, segment.State)
	segment.Incarnation, _ = segment.Incarnations.FindByCreation(created.CreatedSlot)
	return segment, err
}

// LoadAncestry returns the former names of the repository of incarnation, and the repositories from which it
// descends by a fork, nearest first. It follows the creations in the logs, which outlast their pins.
func LoadAncestry(ctx context.Context, env *job.Environment, incarnation repository.Incarnation) (formerNames, sources []LogSegment, _ error) {
	// Logs that were restored from a backup may lack the pins, and so form a cycle.
	for isVisited := map[repostate.Source]bool{{}: true}; !isVisited[incarnation.Source]; {
		isVisited[incarnation.Source] = true
		repo, err := SyncRepository(ctx, env, incarnation.Source.Name)
		if err != nil {
			return nil, nil, err
		}
		segment := LogSegment{SyncedRepository: repo}
		if segment.Incarnations, err = repo.NameHistory.LoadRepositoryIDs(ctx, repo.State); err != nil {
			return nil, nil, err
		}
		if segment.Incarnation, segment.IsInferred, err = findPinnedIncarnation(ctx, env, segment.Incarnations, incarnation); err != nil {
			return nil, nil, err
		}
		if incarnation.IsRenameTarget && len(sources) == 0 {
			formerNames = append(formerNames, segment)
		} else {
			sources = append(sources, segment)
		}
		incarnation = segment.Incarnation
	}
	return formerNames, sources, nil
}

// findPinnedIncarnation returns the one of incarnations from which holder descends, or the zero value. A log that has lost the pin uses
// its ID again, so if it owns a link, a repository that is younger than holder is not the source, and an older one is only inferred.
func findPinnedIncarnation(
	ctx context.Context, env *job.Environment, incarnations repository.Incarnations, holder repository.Incarnation,
) (pinned repository.Incarnation, isInferred bool, _ error) {
	isYounger := func(incarnation repository.Incarnation) bool {
		return !incarnation.IsRecreated && incarnation.CreatedAt > holder.CreatedAt
	}
	pinned, _ = incarnations.FindBySequence(holder.Source.PinID)
	for info, err := range objstore.ListAll(ctx, env.Store, objstore.ListQuery{Prefix: keys.LinksRoot + string(holder.Source.Name) + "~"}) {
		if err != nil {
			return pinned, false, err
		} else if isYounger(pinned) {
			pinned, _ = slices.DeleteFunc(slices.Clone(incarnations), isYounger).FindBySequence(holder.Source.PinID)
			return pinned, true, nil
		}
		if link, _ := keys.ParseAnyLinkKey(info.Key); link.AddedAt == holder.RepositoryID {
			return pinned, true, nil
		}
	}
	return pinned, false, nil
}
