package merge

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// maxCopyRetryCount bounds the repetitions after a failure that a pruning may have caused. Each new pruning resets the count.
const maxCopyRetryCount = 2

// memoryPerCopiedObject covers the tables of the walk and the plan of the pack.
const memoryPerCopiedObject = 256

// copyHistory makes tips, which are commits of source, and all that they reach live in the target's
// repository. It changes no ref. So the instance that merges a commit needs no access to its origin.
func (t *target) copyHistory(ctx context.Context, source *repository.Repository, state *repostate.State, tips []object.ID) error {
	if state.Format != t.state.Format {
		return t.newRejection(repostate.Invalid, "source has object format %s, expected %s", state.Format, t.state.Format)
	}
	destination := *t // Concurrent copies share t.
	var retries copyRetries
	for {
		err := destination.copyMissingObjects(ctx, source, state, tips)
		if !mayFollowPruning(err) || destination.syncState(ctx) != nil || !retries.allowRetry(destination.state) ||
			destination.state.DeletedSlot > t.state.Slot || destination.ref.ID.IsZero() {
			return err
		}
	}
}

// mayFollowPruning reports whether err can mean that an object which no ref reaches was removed.
func mayFollowPruning(err error) bool {
	return errors.Is(err, odb.ErrNotFound) || errors.Is(err, repository.ErrLFSKeyFenced) || getRefusal(err).Code == repostate.Invalid
}

// copySourcesAgain restores the commits of resolved, which is parallel to sources, that come from other repositories.
// Its error is a refusal with the code NotFound if one of the commits no longer exists.
func (t *target) copySourcesAgain(ctx context.Context, sources []Source, resolved []repostate.MergeSource) (hasCopied bool, err error) {
	tipsByName, repositories := map[reponame.Name][]object.ID{}, map[reponame.Name]*repository.Repository{}
	for index, source := range resolved {
		repo := sources[index].Repository
		tipsByName[repo.Name], repositories[repo.Name] = append(tipsByName[repo.Name], source.Commit), repo
	}
	delete(repositories, t.repo.Name)
	if err := t.rejectPrunedSources(ctx, t.repo, t.state, tipsByName[t.repo.Name]); err != nil {
		return false, err
	}
	for name, repo := range repositories {
		state, err := repo.SyncExisting(ctx)
		if err != nil {
			return false, err
		}
		if state.Format != t.state.Format {
			return false, t.newRejection(repostate.NotFound, "source repository %s was deleted during the request", name)
		}
		if err := t.copyHistory(ctx, repo, state, tipsByName[name]); err != nil {
			return false, cmp.Or(t.rejectPrunedSources(ctx, repo, state, tipsByName[name]), err)
		}
	}
	return len(repositories) > 0, nil
}

func (t *target) copyMissingObjects(ctx context.Context, source *repository.Repository, state *repostate.State, tips []object.ID) error {
	spool := t.ingester.NewSpool(ctx)
	defer spool.Close()
	var oids []string
	err := runWithinBudget(ctx, source.EstimateReadMemory(), 0, func(ctx context.Context, memory *memoryAccount) error {
		objects := source.OpenObjects(state)
		missing, types, err := listMissingObjects(ctx, objects, t.repo.OpenObjects(t.state), tips, memory)
		if err == nil {
			oids, err = t.listMissingOIDs(ctx, state, sourceHistory{objects: objects, tips: tips, missing: missing, types: types}, memory)
		}
		if err != nil || len(missing) == 0 {
			return err
		}
		plan, err := packgen.PlanObjects(ctx, objects, missing)
		if err != nil {
			return err
		}
		return plan.Write(ctx, spool)
	})
	if err != nil {
		return err
	}
	if err := t.copyLFSObjects(ctx, state, oids); err != nil || spool.Size() == 0 {
		return err
	}
	_, err = t.commitPush(ctx, ingest.Request{Pack: spool.NewReader(), Policy: t.policy, LFSCheckedSlot: t.state.Slot})
	return err
}

// listMissingObjects returns what tips reach in source and destination lacks. Live packs are closed, so
// the walk ends at each object that destination has. types also has those objects.
func listMissingObjects(
	ctx context.Context, source, destination *odb.View, tips []object.ID, memory *memoryAccount,
) (missing []object.ID, types map[object.ID]object.Type, err error) {
	types = map[object.ID]object.Type{}
	missing, err = walkObjects(ctx, source, tips, types, memory, func(level []object.ID) (selected []object.ID, err error) {
		infos, err := destination.Lookup(ctx, level)
		if err != nil {
			return nil, err
		}
		for index, id := range level {
			if infos[index].Type != types[id] {
				selected = append(selected, id)
			}
		}
		return selected, nil
	})
	return missing, types, err
}

// walkObjects walks breadth first from the commits tips, and adds what it reaches to types.
// It returns, and continues from, only the objects that selectObjects returns for each level.
func walkObjects(
	ctx context.Context, objects *odb.View, tips []object.ID, types map[object.ID]object.Type, memory *memoryAccount,
	selectObjects func(level []object.ID) ([]object.ID, error),
) (selected []object.ID, err error) {
	for _, tip := range tips {
		types[tip] = object.TypeCommit
	}
	for level := object.SortIDs(tips); len(level) > 0; {
		if err := memory.chargeMemory(memoryPerCopiedObject * int64(len(level))); err != nil {
			return nil, err
		}
		if level, err = selectObjects(level); err != nil {
			return nil, err
		}
		selected = append(selected, level...)
		referrers := slices.DeleteFunc(level, func(id object.ID) bool { return types[id] == object.TypeBlob })
		if level, err = listNewReferences(ctx, objects, referrers, types); err != nil {
			return nil, err
		}
	}
	return selected, nil
}

// listNewReferences returns the objects that referrers name and types lacks, and adds them to types.
func listNewReferences(ctx context.Context, objects *odb.View, referrers []object.ID, types map[object.ID]object.Type) (ids []object.ID, err error) {
	if err := objects.Prefetch(ctx, referrers); err != nil {
		return nil, err
	}
	addIfNew := func(id object.ID, expectedType object.Type) error {
		if _, isKnown := types[id]; !isKnown {
			types[id], ids = expectedType, append(ids, id)
		}
		return nil
	}
	for _, id := range referrers {
		objectType, content, err := objects.ReadObject(ctx, id)
		if err != nil {
			return nil, err
		}
		if err := object.VisitReferences(objects.GetFormat(), objectType, content, addIfNew); err != nil {
			return nil, err
		}
	}
	return ids, nil
}
