package repack

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

// extractObjects copies the objects with the given IDs into a local pack, as a clone would.
func extractObjects(ctx context.Context, objects *odb.View, ids []object.ID, options Options) (*pack.IndexedPack, error) {
	plan, err := packgen.PlanObjects(ctx, objects, ids)
	if err != nil {
		return nil, err
	}
	indexed, err := indexOutput(ctx, options, nil, func(output io.Writer) error { return plan.Write(ctx, output) })
	if err != nil {
		return nil, err
	}
	expected := make(map[object.ID]struct{}, len(ids))
	for _, id := range ids {
		expected[id] = struct{}{}
	}
	if err := checkObjects(indexed.Entries, expected); err != nil {
		return nil, errors.Join(err, indexed.Spool.Close())
	}
	return indexed, nil
}
