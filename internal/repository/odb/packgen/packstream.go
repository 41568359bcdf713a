package packgen

import (
	"context"
	"fmt"
	"hash"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// Write writes the pack to output, which should be buffered. If a stored pack
// is deleted meanwhile, the remaining objects come from its replacement.
func (p *Plan) Write(ctx context.Context, output io.Writer) error {
	return p.WriteWithPauses(ctx, output, nil)
}

// WriteWithPauses is Write for an output that may be slow.
func (p *Plan) WriteWithPauses(ctx context.Context, output io.Writer, pauser Pauser) error {
	stream := &packStream{output: output, pauser: pauser, hash: p.source.Packs.Format.NewHash()}
	if _, err := stream.Write(pack.AppendHeader(nil, uint32(p.GetObjectCount()))); err != nil {
		return err
	}
	writer := p.newWriter(stream)
	err := writer.writeOrReplay(ctx)
	var ids []object.ID
	for writtenCount := 0; odb.NeedsOtherPack(err); {
		ids = append(ids[:writtenCount], writer.plan.rows.decodeIDs(p.source.Packs.Format)...)
		writtenCount += writer.objectCount
		remainder, planErr := writer.planRemainder(ctx, err, ids[:writtenCount], ids[writtenCount:])
		if planErr != nil {
			return fmt.Errorf("continue in other packs: %w", planErr)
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
func (w *packWriter) planRemainder(ctx context.Context, cause error, written, unwritten []object.ID) (*Plan, error) {
	if !w.plan.isCachedCopyError(cause) {
		if err := w.view.ReplaceReader(ctx, w.reader, cause); err != nil {
			return nil, err
		}
	}
	return odb.RetryWithResult(ctx, w.view, func(*packreader.Reader) (*Plan, error) {
		bases, remainder := reach.NewSet(w.view), reach.NewSet(w.view)
		if err := bases.AddPresent(ctx, written); err != nil {
			return nil, err
		}
		if err := remainder.Add(ctx, unwritten...); err != nil {
			return nil, err
		}
		return PlanPack(ctx, remainder, Options{OffsetDeltas: w.plan.offsetDeltas, ClientObjects: bases})
	})
}

// packStream counts and hashes the bytes of a pack.
type packStream struct {
	output io.Writer
	// pauser may be nil.
	pauser Pauser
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
