// Package packgen writes a set of objects as a git pack. It copies stored entries where it can.
package packgen

import (
	"sync/atomic"
	"unsafe"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// Options describes the client that a pack is for.
type Options struct {
	// OffsetDeltas allows deltas that name their base by offset.
	OffsetDeltas bool
	// ClientObjects may be delta bases without being sent. Nil makes the pack self-contained.
	ClientObjects *reach.Set
	DeltaHints    DeltaHints
	// UsesCachedCopies lets a large blob come from the cached blocks of a pack that has been replaced. The pack then proves nothing about the store.
	UsesCachedCopies bool
}

// DeltaHints names similar objects. If an object would be sent whole or as a
// large delta, new deltas against them are tried.
type DeltaHints struct {
	// ClientVersions maps a tree or blob to the client's version of its path. A zero ID is none.
	ClientVersions map[object.ID]object.ID
	// Paths maps trees and blobs to one of their paths.
	Paths map[object.ID]string
	// MatchesNames offers, for a file at a new path, a sent file with a similar name and size.
	MatchesNames bool
	// MaxEncodedBytes, unless zero, is the total size of the objects that are encoded
	// again from which every stored entry that can be sent is sent, except a whole one that may resemble its client version or has a match by name.
	MaxEncodedBytes int64
	// ForwardDeltas is a result of reach.Set.SplitForwardDeltas. They replace the stored entries.
	ForwardDeltas []storedpack.ForwardDelta
}

// Plan says how to write a set of objects from their stored entries. It may be
// kept and written any number of times, also concurrently.
type Plan struct {
	source       odb.Source
	offsetDeltas bool
	steps        []packStep
	// baseIDs is indexed by packStep.base for a stepRefDelta, and encodings for a stepEncode.
	baseIDs   []object.ID
	encodings []encodingPlan
	// blockDeltaBases is indexed by packStep.base for a stepBlockDelta.
	blockDeltaBases []packlist.Location
	// pointers locates the entries of the objects whose rows are pointers. A step with such an object has no other.
	pointers map[packlist.Location]*attachment.Pointer
	// cachedCopies replaces the stored entries of some large blobs, in the same way.
	cachedCopies map[packlist.Location]blockcache.Copy
	// rows has the objects in output order, to find them again if a pack is deleted.
	rows      rowList
	byteCount int64
	// encodedBytes is the total size of the objects of encodings.
	encodedBytes int64
	// largestEncodingInput is the size of the largest object of encodings and of their bases.
	largestEncodingInput int64
	hasRecompression     bool
	// recording is set by the first complete Write.
	recording atomic.Pointer[recording]
}

type stepKind uint8

const (
	// stepCopy copies adjacent entries verbatim.
	stepCopy stepKind = iota
	// stepOffsetDelta copies one delta with a new distance to its base.
	stepOffsetDelta
	// stepRefDelta copies one delta with a header that names its base by ID.
	stepRefDelta
	// stepEncode compresses one object again: as a delta against the best of
	// its candidate bases if that saves bytes, and otherwise whole.
	stepEncode
	// stepRecompress writes one large object whole, through temporary files.
	stepRecompress
	// stepBlockDelta streams one large blob as a new delta against the client's version, or else whole.
	stepBlockDelta
)

// packStep writes count objects, from location first on.
type packStep struct {
	first packlist.Location
	count uint32
	// offset and length locate the stored entries. length is 0 for a step that copies none.
	offset, length int64
	// baseOffset is the offset of a stepOffsetDelta's base in the output of its step.
	baseOffset int64
	// base indexes the steps for a stepOffsetDelta, and otherwise a list of the Plan.
	base int32
	kind stepKind
}

// encodingPlan holds the object of a stepEncode, and the bases to try.
type encodingPlan struct {
	at            packlist.Location
	objectType    object.Type
	size          int64
	bases         candidateBases
	baseLocations [candidateCount]packlist.Location
	// positions is parallel to bases. It is set for the bases that are named by offset.
	positions [candidateCount]outputPosition
	// storedLength is that of the stored entry. It is zero unless that is whole, and within maxComparedEntryBytes.
	storedLength int64
}

// outputPosition is an offset in the output of one step.
type outputPosition struct {
	step   int32
	offset int64
}

// GetObjectCount returns the number of objects in the pack.
func (p *Plan) GetObjectCount() int { return p.rows.rowCount }

// EstimateSize returns the approximate length of the pack in bytes.
func (p *Plan) EstimateSize() int64 { return p.byteCount }

// GetMemorySize returns an upper bound of the bytes that the plan keeps in memory.
func (p *Plan) GetMemorySize() int64 {
	stepBytes := cap(p.steps)*int(unsafe.Sizeof(packStep{})) + cap(p.encodings)*int(unsafe.Sizeof(encodingPlan{}))
	for _, pointer := range p.pointers {
		stepBytes += 2*int(unsafe.Sizeof(*pointer)) + 2*len(pointer.Key)
	}
	for _, cached := range p.cachedCopies {
		stepBytes += 2*int(unsafe.Sizeof(cached)) + len(cached.Key)
	}
	return p.rows.retainedBytes + p.getRecordedBytesLimit() + int64(stepBytes+cap(p.baseIDs)*packreader.IDBytes+p.source.Packs.GetMemorySize())
}
