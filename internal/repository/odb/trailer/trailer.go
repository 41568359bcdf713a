// Package trailer builds the index, commit graph and bitmaps that follow a git pack in the store.
package trailer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/pathindex"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrTooManyChanges reports a change list that exceeds GraphInput.MaxChangeCount.
var ErrTooManyChanges = errors.New("a change list exceeds MaxChangeCount")

// Input describes a git pack that is about to be stored.
type Input struct {
	Format object.Format
	// Pack is complete and self-contained, and holds each object once.
	Pack *io.SectionReader
	// Entries may be in any order.
	Entries []pack.Entry
	// Graph, if set, adds a commit graph and bitmaps.
	Graph *GraphInput
}

// GraphInput is what the commit graph and the bitmaps are computed from.
type GraphInput struct {
	// Tips is the commits that clients ask for most, the default branch first.
	// Those that are not commits of the pack are ignored.
	Tips []object.ID
	// IsHistorical means that the first of Tips stands in for a default branch whose commit is in another pack.
	IsHistorical bool
	// Objects supplies the parents and trees that the pack lacks. If it is nil,
	// readers compare the trees of the commits that need them.
	Objects *odb.View
	// UsesOnlyMemory makes a read of Objects that is not cached fail with blockcache.ErrNotCached.
	UsesOnlyMemory bool
	// MaxChangeCount, unless 0, is the length of a computed change list above which Write fails with ErrTooManyChanges.
	MaxChangeCount int
	// KnownChanges holds the change lists that need not be computed.
	KnownChanges odb.ChangeLists
	KnownPaths   pathindex.KnownChanges
	// KnownDeltas supplies the forward deltas of objects above MaxForwardObjectBytes.
	KnownDeltas odb.DeltaEntries
	// MinPrefixCount extends the prefix past the default branch's tree.
	MinPrefixCount uint32
	// MaxForwardBytes limits the forward deltas of the first tip's history, with their table.
	MaxForwardBytes int64
	// IsMerge marks a pack that is not optimized, although it has a graph.
	IsMerge bool
	// IsSegment and Role are those of storedpack.Graph.
	IsSegment bool
	Role      storedpack.Role
	// Attachments is that of storedpack.Graph.
	Attachments storedpack.Attachments
}

// Write writes what follows the git pack in a stored pack, and returns
// the pack's description for the log, without Key and Base. It has finished
// reading input.Pack when it first writes, so output may append to that file.
func Write(ctx context.Context, output io.Writer, input Input) (*repostate.Pack, error) {
	builder, err := storedpack.NewBuilder(input.Format, input.Pack, input.Entries)
	if err != nil {
		return nil, err
	}
	var graph *storedpack.Graph
	if input.Graph != nil {
		if graph, err = buildGraph(ctx, builder, input.Graph); err != nil {
			return nil, fmt.Errorf("build the commit graph: %w", err)
		}
		graph.Attachments = input.Graph.Attachments
	}
	summary, size, err := builder.WriteTrailer(output, graph)
	if err != nil {
		return nil, err
	}
	return &repostate.Pack{Size: size, ObjectCount: uint32(len(input.Entries)), Summary: summary}, nil
}
