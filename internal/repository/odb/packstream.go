package odb

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// Write writes the pack to output, which should be buffered. If a stored pack
// is deleted meanwhile, the remaining objects come from its replacement.
func (p *PackPlan) Write(ctx context.Context, output io.Writer) error {
	stream := &packStream{output: output, hash: p.packs.format.NewHash()}
	if _, err := stream.Write(pack.AppendHeader(nil, uint32(p.GetObjectCount()))); err != nil {
		return err
	}
	writer := p.newWriter(stream)
	err := writer.writeOrReplay(ctx)
	var ids []object.ID
	for writtenCount := 0; errors.Is(err, ErrPackMissing); {
		ids = append(ids[:writtenCount], writer.plan.rows.listIDs(p.packs.format)...)
		writtenCount += writer.objectCount
		remainder, planErr := writer.planRemainder(ctx, err, ids[:writtenCount], ids[writtenCount:])
		if planErr != nil {
			return fmt.Errorf("continue after a pack was deleted: %w", planErr)
		}
		writer = remainder.newWriter(stream)
		err = writer.writeSteps(ctx, func() {})
	}
	if err == nil {
		_, err = output.Write(stream.hash.Sum(nil))
	}
	return err
}

// planRemainder plans unwritten on the packs that replaced the one that cause
// names. The objects written before can serve as delta bases, by ID.
func (w *packWriter) planRemainder(ctx context.Context, cause error, written, unwritten []object.ID) (*PackPlan, error) {
	snapshot := w.plan.cache.newSnapshot(w.view, w.plan.refresh)
	if err := snapshot.replaceView(ctx, w.view, cause); err != nil {
		return nil, err
	}
	return retryWithResult(ctx, snapshot, func(v *view) (*PackPlan, error) {
		bases, remainder := snapshot.NewSet(), snapshot.NewSet()
		locations, err := v.locateAll(ctx, written)
		if err != nil {
			return nil, err
		}
		bases.members.AddMany(locations)
		if err := remainder.Add(ctx, unwritten...); err != nil {
			return nil, err
		}
		return remainder.PlanPack(ctx, PackOptions{OffsetDeltas: w.plan.offsetDeltas, ClientObjects: bases})
	})
}

// packStream counts and hashes the bytes of a pack.
type packStream struct {
	output io.Writer
	// hash is nil while its result is known.
	hash   hash.Hash
	offset int64
}

func (s *packStream) Write(data []byte) (int, error) {
	if s.hash != nil {
		s.hash.Write(data)
	}
	s.offset += int64(len(data))
	return s.output.Write(data)
}
