package merge

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// copyObjects makes the commit id of source, and all that it reaches, live in the target's repository.
// It changes no ref. So the instance that merges the commit needs no access to its origin.
func (t *target) copyObjects(ctx context.Context, source *odb.Snapshot, id object.ID) error {
	if source.GetFormat() != t.state.Format {
		return t.newRejection(repostate.Invalid, "source has object format %s, expected %s", source.GetFormat(), t.state.Format)
	}
	missing, err := listMissingObjects(ctx, source, t.repo.OpenObjects(t.state), id)
	if err != nil || len(missing) == 0 {
		return err
	}
	plan, err := packgen.PlanObjects(ctx, source, missing)
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(plan.Write(ctx, writer)) }()
	_, err = t.commitPush(ctx, ingest.Request{Pack: reader})
	return err
}

// listMissingObjects returns what tip reaches in source and destination lacks. Live
// packs are closed, so the walk ends at each object that destination has.
func listMissingObjects(ctx context.Context, source, destination *odb.Snapshot, tip object.ID) (missing []object.ID, err error) {
	types := map[object.ID]object.Type{tip: object.TypeCommit}
	for level := []object.ID{tip}; len(level) > 0; {
		infos, err := destination.Lookup(ctx, level)
		if err != nil {
			return nil, err
		}
		var referrers []object.ID
		for index, id := range level {
			if infos[index].Type == types[id] {
				continue
			}
			missing = append(missing, id)
			if types[id] != object.TypeBlob {
				referrers = append(referrers, id)
			}
		}
		if level, err = listNewReferences(ctx, source, referrers, types); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

// listNewReferences returns the objects that referrers name and types lacks, and adds them to types.
func listNewReferences(ctx context.Context, objects *odb.Snapshot, referrers []object.ID, types map[object.ID]object.Type) (ids []object.ID, err error) {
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
