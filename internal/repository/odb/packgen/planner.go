package packgen

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// maxRunBytes limits the adjacent entries that one step copies.
	maxRunBytes = 1 << 20
	// maxInitialSteps limits the steps that are allocated before their number is known.
	maxInitialSteps = 8192
	// batchRowCount is the number of rows that extendRunByBatch tests at once.
	batchRowCount = 32
)

// PlanObjects plans a self-contained pack that holds each of ids once, and no other object.
func PlanObjects(ctx context.Context, objects *odb.View, ids []object.ID) (*Plan, error) {
	return odb.RetryWithResult(ctx, objects, func(*packreader.Reader) (*Plan, error) {
		set := reach.NewSet(objects)
		if err := set.Add(ctx, ids...); err != nil {
			return nil, err
		}
		return PlanPack(ctx, set, Options{OffsetDeltas: true})
	})
}

// PlanPack plans a pack of the set's members. After the forward deltas, they are written in location
// order, and a stored delta is reused only if its base was written earlier or
// is not sent and is at the client. So there is never a delta cycle, even if
// two packs hold deltas in opposite directions.
func PlanPack(ctx context.Context, set *reach.Set, options Options) (*Plan, error) {
	selection, err := set.GetSelection(options.ClientObjects)
	if err != nil {
		return nil, err
	}
	reader := selection.Reader
	reader.Blocks.SetExpectedBytes(int64(set.Len()) * storedpack.GetRowSize(reader.Packs.Format))
	planner := packPlanner{
		reader: reader, access: reader.Blocks.NewAccess(ctx), hints: options.DeltaHints,
		descendants: map[packlist.Location]object.ID{}, versionsByPath: versionTable{}, versionsByName: versionTable{}, knownObjects: map[object.ID]knownObject{},
		members: selection.Members, clientObjects: selection.Others, depths: depthTable{}, maxEncodedSize: getMaxEncodedSize(ctx),
		usesCachedCopies: options.UsesCachedCopies,
		Plan:             &Plan{source: selection.Source, offsetDeltas: options.OffsetDeltas, cachedCopies: map[packlist.Location]blockcache.Copy{}},
	}
	// The first pack is mostly copied in long runs, and the others entry by entry.
	planner.steps = make([]packStep, 0, min(reader.Packs.RemoveFirstPack(selection.Members).GetCardinality(), maxInitialSteps))
	if err := planner.locateBases(ctx); err != nil {
		return nil, err
	}
	if planner.pointers, err = reader.ReadPointers(ctx, selection.Members); err != nil {
		return nil, err
	}
	others, err := planner.addForwardDeltas(ctx)
	if err != nil {
		return nil, err
	}
	if err := reader.VisitRanges(ctx, others, planner.addRows); err != nil {
		return nil, err
	}
	planner.rows.finish(reader.Packs.Format)
	if reader.Packs.HasIndex() { // A cached plan would keep expired uploads in memory.
		planner.source.Packs = reader.Packs.DetachIndex(reader.ListOpenedUploads())
	}
	return planner.Plan, nil
}

type packPlanner struct {
	*Plan
	reader        *packreader.Reader
	access        *blockcache.Access
	members       *roaring.Bitmap
	clientObjects *roaring.Bitmap
	hints         DeltaHints
	depths        depthTable
	// usesCachedCopies is Options.UsesCachedCopies.
	usesCachedCopies bool
	// maxEncodedSize is the largest object for which a delta is computed, and the largest base.
	maxEncodedSize int64
	// knownObjects holds the objects that may become delta bases.
	knownObjects map[object.ID]knownObject
	// versionsByPath and versionsByName group the planned objects that have a path in hints.
	versionsByPath, versionsByName versionTable
	// similarVersion is the planned object that is most like the current one, or the zero ID.
	similarVersion object.ID
	// isNameMatch means that similarVersion is at another path.
	isNameMatch bool
	// descendants maps an unsent delta base to the first planned object that depends on it.
	descendants map[packlist.Location]object.ID
	// forwardSteps maps the objects of the first steps, which are not in location order, to their indexes.
	forwardSteps map[packlist.Location]int32
	// isInLaterSegment means that the current object is in an optimized pack whose history continues in another, and which has no forward deltas.
	isInLaterSegment bool
	// verbatimCount is the number of last entries that are adjacent and unchanged.
	verbatimCount uint32
}

func (p *packPlanner) addRows(rows packreader.RowRange) error {
	p.isInLaterSegment = rows.Stored.Graph != nil && !rows.Stored.Graph.IsMerge && rows.Stored.Graph.ExternalCount > 0
	err := p.rows.appendRange(p.access, rows)
	for err == nil && rows.Count > 0 {
		var batch packreader.RowRange
		var isAdded bool
		batch, rows = rows.Split(batchRowCount)
		if isAdded, err = p.extendRunByBatch(batch); !isAdded && err == nil {
			err = batch.VisitRows(p.access, p.addObject)
		}
	}
	return err
}

// extendRunByBatch is extendRun for all of rows or for none. It decodes no row, so it
// records no depths. Only a pack without a graph, which is a client's, can have long chains.
func (p *packPlanner) extendRunByBatch(rows packreader.RowRange) (bool, error) {
	if p.verbatimCount < batchRowCount || !p.offsetDeltas || len(p.hints.Paths) > 0 || rows.Stored.Graph == nil {
		return false, nil
	}
	run := &p.steps[len(p.steps)-1]
	if run.first+run.count != rows.First || rows.Position == 0 {
		return false, nil
	}
	length, err := rows.Stored.MeasureVerbatimEntries(p.access, rows.Position, rows.Count, rows.Position-p.verbatimCount)
	if length == 0 || run.length+length > maxRunBytes {
		return false, err
	}
	run.count, run.length = run.count+rows.Count, run.length+length
	p.verbatimCount, p.byteCount = p.verbatimCount+rows.Count, p.byteCount+length
	return true, nil
}

func (p *packPlanner) addObject(at packlist.Location, row *storedpack.Row) error {
	if pointer := p.pointers[at]; pointer != nil {
		resolved := *row
		resolved.Offset, resolved.Length, row = pointer.Offset, pointer.Length, &resolved
	} else if row.IsPointer() {
		return fmt.Errorf("%w: the row of %s is a pointer, but its pack has no attachments", odb.ErrDamaged, row.GetID())
	}
	if err := p.selectCachedCopy(at, row); err != nil {
		return err
	}
	p.byteCount += row.Length
	if len(p.hints.Paths) > 0 {
		p.findSimilarVersion(at, row)
	}
	step := packStep{first: at, count: 1, offset: row.Offset, length: row.Length}
	if p.extendRun(&step, row) {
		return nil
	}
	isReusable := row.Base == storedpack.NoBase
	if !isReusable {
		var err error
		if isReusable, err = p.planDelta(&step, row); err != nil {
			return err
		}
	}
	if step.kind == stepCopy {
		if err := p.planWholeObject(&step, row, isReusable); err != nil {
			return err
		}
	}
	p.steps, p.verbatimCount = append(p.steps, step), 1
	return nil
}

// extendRun adds step if its entry follows a verbatim one and needs no change
// either. An offset delta needs none if everything from its base on is verbatim.
func (p *packPlanner) extendRun(step *packStep, row *storedpack.Row) bool {
	if len(p.steps) == 0 {
		return false
	}
	run := &p.steps[len(p.steps)-1]
	if run.kind != stepCopy || run.first+run.count != step.first || run.offset+run.length != step.offset || p.hasOwnStep(step.first) || p.hasOwnStep(run.first) {
		return false
	}
	if len(p.hints.Paths) > 0 && !p.getOfferedBase(row).IsZero() {
		return false
	}
	if row.Base != storedpack.NoBase {
		_, position := p.source.Packs.SplitLocation(step.first)
		if distance := position - row.Base; row.IsRefDelta || !p.offsetDeltas || distance > p.verbatimCount || !p.depths.tryAddDelta(step.first, step.first-distance) {
			return false
		}
	}
	p.verbatimCount++
	if run.length+step.length > maxRunBytes {
		p.steps = append(p.steps, *step)
	} else {
		run.count, run.length = run.count+1, run.length+step.length
	}
	return true
}

// planDelta sets the kind and base of step if the stored delta can be sent,
// unless it is large and the caller has offered another base.
func (p *packPlanner) planDelta(step *packStep, row *storedpack.Row) (isReusable bool, err error) {
	ordinal, _ := p.source.Packs.SplitLocation(step.first)
	base := p.source.Packs.GetStart(ordinal) + row.Base
	var baseRow storedpack.Row
	if err := p.reader.ReadRow(p.access, base, &baseRow); err != nil {
		return false, err
	}
	baseID, isSent := baseRow.GetID(), p.members.Contains(base)
	if !isSent && ordinal > 0 {
		if base, err = p.locateOriginal(&baseRow); err != nil {
			return false, err
		}
		isSent = p.members.Contains(base)
	}
	switch offered := p.getOfferedBase(row); {
	case isSent && base >= step.first, !isSent && !p.clientObjects.Contains(base), !offered.IsZero() && offered != baseID:
		return false, nil
	case !p.depths.tryAddDelta(step.first, base):
		return false, nil
	case isSent && p.offsetDeltas:
		position := p.findOutputPosition(base, &baseRow)
		step.kind, step.base, step.baseOffset = stepOffsetDelta, position.step, position.offset
	default:
		step.kind, step.base = stepRefDelta, p.addBaseID(baseID)
	}
	return true, nil
}

// findOutputPosition returns the position of an object that has been planned.
func (p *packPlanner) findOutputPosition(at packlist.Location, row *storedpack.Row) outputPosition {
	if index, isFound := p.forwardSteps[at]; isFound {
		return outputPosition{step: index}
	}
	index, _ := slices.BinarySearchFunc(p.steps[len(p.forwardSteps):], at+1, func(step packStep, at packlist.Location) int { return cmp.Compare(step.first, at) })
	if index += len(p.forwardSteps); p.hasOwnStep(at) {
		return outputPosition{step: int32(index - 1)}
	}
	return outputPosition{step: int32(index - 1), offset: row.Offset - p.steps[index-1].offset}
}

func (p *packPlanner) addBaseID(id object.ID) int32 {
	p.baseIDs = append(p.baseIDs, id)
	return int32(len(p.baseIDs) - 1)
}

// planWholeObject turns step into a stepEncode if its entry is not reusable, or
// if it has a candidate base.
func (p *packPlanner) planWholeObject(step *packStep, row *storedpack.Row, isReusable bool) error {
	if isPlanned, err := p.planBlockDelta(step, row); isPlanned || err != nil {
		return err
	}
	if isReusable && !p.mayEncodeAgain(row) {
		return nil
	}
	encoding, err := p.planEncoding(step.first, row)
	if err != nil || isReusable && encoding.bases == (candidateBases{}) {
		return err
	}
	p.byteCount += row.Size / 4
	if row.Size > packreader.MaxBufferedEntryBytes && encoding.bases == (candidateBases{}) {
		step.kind, step.length, p.hasRecompression = stepRecompress, 0, true
		return nil
	}
	step.kind, step.length, step.base = stepEncode, 0, int32(len(p.encodings))
	p.encodings = append(p.encodings, encoding)
	p.encodedBytes, p.largestEncodingInput = p.encodedBytes+row.Size, max(p.largestEncodingInput, row.Size)
	return nil
}
