package pruning

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// inputSubset holds the kept objects that a pruning takes from one input.
type inputSubset struct {
	input *repostate.Pack
	ids   []object.ID
	// byteCount is an upper estimate of their entries, with those that pointers locate.
	byteCount int64
	pointers  []keptPointer
}

// keptPointer is the pointer entry of a kept blob.
type keptPointer struct {
	*attachment.Pointer
	id object.ID
	// hasDuplicate means that another input has the blob too, and may have its only intact copy.
	hasDuplicate bool
}

// readInputSubsets assigns each of keptIDs to the oldest of inputs that has it. It omits the inputs without any, and returns the oldest first.
func (p *Pruner) readInputSubsets(ctx context.Context, state *repostate.State, inputs []*repostate.Pack, keptIDs []object.ID) ([]inputSubset, error) {
	copyCounts := make(map[object.ID]int, len(keptIDs))
	for _, id := range keptIDs {
		copyCounts[id] = 0
	}
	inputs = slices.SortedStableFunc(slices.Values(inputs), job.CompareAges)
	subsets, err := job.MapConcurrently(ctx, inventory.IndexReadConcurrency, inputs, func(ctx context.Context, input *repostate.Pack) (inputSubset, error) {
		return p.readInputSubset(ctx, state, input, copyCounts)
	})
	if err != nil {
		return nil, err
	}
	for index := range subsets {
		subsets[index].ids = slices.DeleteFunc(subsets[index].ids, func(id object.ID) bool {
			copyCounts[id]++
			return copyCounts[id] > 1
		})
	}
	for _, subset := range subsets {
		for index := range subset.pointers {
			subset.pointers[index].hasDuplicate = copyCounts[subset.pointers[index].id] > 1
		}
	}
	return slices.DeleteFunc(subsets, func(subset inputSubset) bool { return len(subset.ids) == 0 }), nil
}

// readInputSubset selects the objects of input that are keys of kept.
func (p *Pruner) readInputSubset(ctx context.Context, state *repostate.State, input *repostate.Pack, kept map[object.ID]int) (inputSubset, error) {
	subset, objects, pointerPositions := inputSubset{input: input}, p.openPacks(state, input), roaring.New()
	entries, err := objects.ReadEntries(ctx, input)
	for position, entry := range entries {
		if _, isKept := kept[entry.ID]; !isKept {
			continue
		}
		subset.ids, subset.byteCount = append(subset.ids, entry.ID), subset.byteCount+entry.Length
		if entry.IsPointer {
			pointerPositions.Add(uint32(position))
		} else if entry.BaseOffset != 0 && entry.Type == object.TypeBlob { // It becomes whole if its base is not kept.
			subset.byteCount += entry.Size
		}
	}
	if err != nil || pointerPositions.IsEmpty() {
		return subset, err
	}
	pointers, err := objects.ReadSelectedPointers(ctx, input, pointerPositions)
	if err != nil {
		return subset, err
	}
	for _, position := range pointerPositions.ToArray() {
		subset.pointers = append(subset.pointers, keptPointer{Pointer: pointers[position], id: entries[position].ID})
		subset.byteCount += pointers[position].Length
	}
	return subset, nil
}

// subsetGroup holds the objects of one merged pack.
type subsetGroup []inputSubset

// cutSubsetGroups limits the inputs of a group to the objects of maxSize, which bounds the memory, and its kept objects to half
// the bytes. The other half is left for the thin bases in their attachments.
func cutSubsetGroups(subsets []inputSubset, maxSize buildqueue.Size) (groups []subsetGroup) {
	var size buildqueue.Size
	for _, subset := range subsets {
		added := buildqueue.Size{ObjectCount: int(subset.input.ObjectCount), ByteCount: 2 * subset.byteCount}
		if size.ObjectCount, size.ByteCount = size.ObjectCount+added.ObjectCount, size.ByteCount+added.ByteCount; len(groups) == 0 || !size.IsWithin(maxSize) {
			groups, size = append(groups, nil), added
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], subset)
	}
	return groups
}

func (g subsetGroup) listInputs() (inputs []*repostate.Pack) {
	for _, subset := range g {
		inputs = append(inputs, subset.input)
	}
	return inputs
}

func (g subsetGroup) listIDs() (ids []object.ID) {
	for _, subset := range g {
		ids = append(ids, subset.ids...)
	}
	return ids
}

func (g subsetGroup) sumBytes() (byteCount int64) {
	for _, subset := range g {
		byteCount += subset.byteCount
	}
	return byteCount
}
