package trailer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// The limits bound the work and the memory of a repack: see journal/forward-deltas.md.
const (
	// forwardWorkRatio is the bytes of objects that may be compared for each byte of the limit.
	forwardWorkRatio    = 1024
	maxForwardWorkBytes = 1 << 30
	// MaxForwardObjectBytes is the largest object, and the largest base, whose forward delta is computed.
	MaxForwardObjectBytes = 16 << 20
	// maxForwardCount bounds the table, which every incremental fetch reads whole.
	maxForwardCount = 20_000
	// commitsPerForwardGroup is the number of commits whose changes are computed together.
	commitsPerForwardGroup = 64
)

// forwardDelta is a storedpack.ForwardDelta with its entry and the generation of its commit.
type forwardDelta struct {
	storedpack.ForwardDelta
	entry      []byte
	generation uint32
}

// forwardEncoder computes forward deltas, the newest commit first, until a limit is reached.
type forwardEncoder struct {
	*graphBuilder
	knownDeltas                        odb.DeltaEntries
	access                             *blockcache.Access
	index                              pack.DeltaIndex
	deltas                             []forwardDelta
	remainingBytes, remainingWorkBytes int64
}

// addForwardDeltas covers the newest commits of the first tip's history, if all of that is in the pack.
func (b *graphBuilder) addForwardDeltas(ctx context.Context, input *GraphInput) error {
	head, maxBytes := input.Tips[0], input.MaxForwardBytes
	encoder := forwardEncoder{
		graphBuilder: b, access: b.reader.Blocks.NewAccess(ctx), knownDeltas: input.KnownDeltas,
		remainingBytes: maxBytes, remainingWorkBytes: min(forwardWorkRatio*maxBytes, maxForwardWorkBytes),
	}
	for commits := range slices.Chunk(encoder.listNewestCommits(head), commitsPerForwardGroup) {
		if encoder.isFull() {
			break
		}
		if err := encoder.addCommits(ctx, commits); err != nil {
			return err
		}
	}
	slices.SortStableFunc(encoder.deltas, func(a, b forwardDelta) int { return cmp.Compare(a.generation, b.generation) })
	for _, delta := range encoder.deltas {
		b.graph.ForwardDeltas = append(b.graph.ForwardDeltas, delta.ForwardDelta)
		b.graph.ForwardEntries = append(b.graph.ForwardEntries, delta.entry...)
	}
	return nil
}

// listNewestCommits returns the commits in the bitmap of head, by descending time.
func (e *forwardEncoder) listNewestCommits(head object.ID) []uint32 {
	position, isFound := e.findPosition(&head)
	if !isFound {
		return nil
	}
	closure := e.graph.Bitmaps[position]
	if closure == nil && len(e.knownDeltas) > 0 { // A history of a few large files has no bitmap.
		closure = e.computeCommitClosure(position)
	}
	if closure == nil || e.isExternal(closure.Maximum()) {
		return nil
	}
	commits := slices.DeleteFunc(closure.ToArray(), func(member uint32) bool { return e.entries[member].Type != object.TypeCommit })
	slices.SortStableFunc(commits, func(first, second uint32) int {
		return cmp.Compare(e.graph.Commits[second].Time, e.graph.Commits[first].Time)
	})
	return commits
}

func (e *forwardEncoder) isFull() bool {
	return e.remainingBytes <= 0 || e.remainingWorkBytes <= 0 || len(e.deltas) >= maxForwardCount
}

func (e *forwardEncoder) addCommits(ctx context.Context, commits []uint32) error {
	lists := make([][]replacement, len(commits))
	err := reach.ComputeChanges(ctx, e.reader, commits, func(index int, changes reach.ChangeList) error {
		lists[index] = e.listReplacements(changes)
		return nil
	})
	for commitIndex, replacements := range lists {
		for index := 0; err == nil && index < len(replacements) && !e.isFull(); index++ {
			admission.Yield(ctx)
			err = cmp.Or(ctx.Err(), e.addDelta(replacements[index].position, replacements[index].base, e.graph.Commits[commits[commitIndex]].Generation))
		}
	}
	return err
}

// replacement is the positions of an object and of the previous version of its path.
type replacement struct{ position, base uint32 }

func (e *forwardEncoder) listReplacements(changes reach.ChangeList) (replacements []replacement) {
	for index := 0; index < len(changes.IDs) && len(replacements) < maxForwardCount; index++ {
		position, _ := e.findPosition(&changes.IDs[index])
		if base, isFound := e.findPosition(&changes.Replaced[index]); isFound && base != position {
			replacements = append(replacements, replacement{position, base})
		}
	}
	return replacements
}

// chooseBase returns previous, unless the only known deltas of the object have other bases.
// In a push of several versions, the newest is a delta against the one before the push.
func (e *forwardEncoder) chooseBase(position, previous uint32) uint32 {
	if max(e.entries[position].Size, e.entries[previous].Size) <= MaxForwardObjectBytes {
		return previous
	}
	var bases []uint32
	for key := range e.knownDeltas {
		if key.ID != e.entries[position].ID {
			continue
		}
		if base, isFound := e.findPosition(&key.BaseID); isFound {
			bases = append(bases, base)
		}
	}
	if len(bases) == 0 || slices.Contains(bases, previous) {
		return previous
	}
	return slices.Min(bases)
}

// addDelta adds nothing if the delta is large. The later versions of that path then use their stored entries.
func (e *forwardEncoder) addDelta(position, base, generation uint32) (err error) {
	delta := forwardDelta{generation: generation}
	base = e.chooseBase(position, base)
	if e.entries[position].BaseOffset != e.entries[base].Offset {
		if delta.entry, err = e.encodeEntry(position, base); delta.entry == nil {
			return err
		}
	}
	delta.ForwardDelta = storedpack.ForwardDelta{Position: position, Base: base, Length: int64(len(delta.entry))}
	e.deltas = append(e.deltas, delta)
	e.remainingBytes -= storedpack.ForwardRecordSize + delta.Length
	return nil
}

// encodeEntry returns nil if there is no small delta. Like every other entry of a repack, the result has been checked.
func (e *forwardEncoder) encodeEntry(position, base uint32) ([]byte, error) {
	size := max(e.entries[position].Size, e.entries[base].Size)
	if size > MaxForwardObjectBytes {
		if known := e.knownDeltas[odb.DeltaKey{ID: e.entries[position].ID, BaseID: e.entries[base].ID}]; int64(len(known)) <= e.remainingBytes {
			return known, nil
		}
		return nil, nil
	}
	e.remainingWorkBytes -= size
	content, contentErr := e.reader.Contents.Read(e.access, position)
	baseContent, baseErr := e.reader.Contents.Read(e.access, base)
	if err := cmp.Or(contentErr, baseErr); err != nil {
		return nil, err
	}
	e.index.Reset(baseContent)
	delta := e.index.CreateDelta(nil, content, min(len(content)*3/4, int(e.remainingBytes)))
	if delta == nil {
		return nil, nil
	}
	if rebuilt, err := pack.ApplyDelta(nil, baseContent, delta); err != nil || !bytes.Equal(rebuilt, content) {
		return nil, fmt.Errorf("the forward delta of %s does not rebuild it", e.entries[position].ID)
	}
	header := pack.EntryHeader{Type: pack.TypeOffsetDelta, Size: int64(len(delta)), BaseDistance: 1}
	return pack.Deflate(pack.AppendEntryHeader(nil, header), delta), nil
}
