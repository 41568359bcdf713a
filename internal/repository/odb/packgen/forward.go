package packgen

import (
	"cmp"
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// addForwardDeltas starts the plan with the hinted forward deltas, and returns the other members.
func (p *packPlanner) addForwardDeltas(ctx context.Context) (*roaring.Bitmap, error) {
	if len(p.hints.ForwardDeltas) == 0 {
		return p.members, nil
	}
	var deltas []storedpack.ForwardDelta
	objects, bases, omitted := roaring.New(), roaring.New(), roaring.New()
	for _, delta := range p.hints.ForwardDeltas {
		if omitted.Contains(delta.Base) || !p.depths.tryAddDelta(delta.Position, delta.Base) {
			omitted.Add(delta.Position)
			continue
		}
		deltas = append(deltas, delta)
		objects.Add(delta.Position)
		bases.Add(delta.Base)
	}
	// This loads the rows of the whole plan together.
	err := p.reader.VisitRanges(ctx, roaring.Or(p.members, bases), func(packreader.RowRange) error { return nil })
	p.forwardSteps = make(map[packlist.Location]int32, len(deltas))
	for index := 0; err == nil && index < len(deltas); index++ {
		err = p.addForwardDelta(deltas[index])
	}
	return roaring.AndNot(p.members, objects), err
}

func (p *packPlanner) addForwardDelta(delta storedpack.ForwardDelta) error {
	var row, baseRow storedpack.Row
	stored, err := p.reader.OpenPack(0)
	if err := cmp.Or(err, p.reader.ReadRow(p.access, delta.Position, &row), p.reader.ReadRow(p.access, delta.Base, &baseRow)); err != nil {
		return err
	}
	if delta.Length == 0 {
		delta.Offset, delta.Length = row.Offset, row.Length
	}
	step := packStep{first: delta.Position, count: 1, offset: delta.Offset, length: delta.Length}
	if baseStep, isSent := p.forwardSteps[delta.Base]; isSent && p.offsetDeltas {
		step.kind, step.base = stepOffsetDelta, baseStep
	} else {
		step.kind, step.base = stepRefDelta, p.addBaseID(baseRow.GetID())
	}
	p.forwardSteps[delta.Position] = int32(len(p.steps))
	p.steps, p.byteCount = append(p.steps, step), p.byteCount+step.length
	return p.rows.appendRange(p.access, packreader.RowRange{Stored: stored, Position: delta.Position, Count: 1})
}
