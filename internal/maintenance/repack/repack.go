// Package repack builds one stored pack from several, or from a set of objects.
// The output holds each object once, has bounded delta chains, and has been verified by
// rebuilding and hashing every object. Only that of a merge may have pointers in place of blobs.
package repack

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// MemoryPerObject is the memory, in bytes, that each input object costs
// besides Options.MemoryLimit.
const MemoryPerObject = 400

const defaultMemoryLimit = 256 << 20

// The forward deltas of a pack take up to 1/forwardShare of its size, and maxForwardBytes: see journal/forward-deltas.md.
const (
	forwardShare    = 32
	maxForwardBytes = 8 << 20
)

// Options configures a repack.
type Options struct {
	Format object.Format
	// Concurrency limits the goroutines that compute; 0 selects GOMAXPROCS.
	Concurrency int
	// MemoryLimit bounds the memory for object content; 0 selects 256 MiB. One
	// large delta and its base may exceed it.
	MemoryLimit int64
	// SpoolDirectory holds temporary copies of the inputs and of the output.
	SpoolDirectory string
	// Tips are the values of the refs, the default branch first. An optimizing
	// repack puts them and that branch's snapshot first, and chooses bitmaps by them.
	Tips []object.ID
	// KeptIDs, unless nil, limits the output to those objects of the input packs.
	KeptIDs []object.ID
	// KeepsPointers lets the output of MergePacks have attachments, so it must be stored under uploads/. Otherwise it copies their blobs.
	KeepsPointers bool
	// KeptAttachments has the keys of the attachments into which an output with KeptIDs may point. KeptIDs must have all their objects.
	KeptAttachments map[string]bool
	// ListsReferences sets Result.References.
	ListsReferences bool
	// Detachment adds pointers, and needs KeepsPointers.
	Detachment Detachment
	Regrouping
}

// Regrouping describes the output of a regrouping. Any other output has the role that all its inputs share.
type Regrouping struct {
	Role storedpack.Role
	// SortKeys maps the GetIDPrefix of each blob that is in no tree of the output to a result of FindSortKeys.
	SortKeys map[uint64]uint64
	// CurrentBlobIDs holds those of them that are in the default branch's tree.
	CurrentBlobIDs []object.ID
}

// Result is a stored pack that is ready for upload. The caller must close it.
type Result struct {
	// Pack has Size, ObjectCount and Summary.
	Pack *repostate.Pack
	// References is the result of ListExternalReferences for the pack, if Options.ListsReferences was set.
	References []object.ID
	// DiskLease, which may be nil, is released by Close.
	DiskLease *admission.Lease
	spool     *pack.Spool
}

// NewReader returns the bytes of the stored pack.
func (r *Result) NewReader() *io.SectionReader { return r.spool.NewReader() }

// Close frees the temporary file.
func (r *Result) Close() error {
	defer r.DiskLease.Release()
	return r.spool.Close()
}

// MergePacks copies the entries of packs, which are oldest first, without a delta
// search. A commit keeps its change list, or gets one if its parents are among packs or in
// objects, which need not include packs and need not be closed.
func MergePacks(ctx context.Context, objects *odb.View, packs []*repostate.Pack, options Options) (*Result, error) {
	return repackStoredPacks(ctx, objects, packs, options, &trailer.GraphInput{IsMerge: true, Objects: objects})
}

// OptimizePacks is MergePacks with a delta search, a layout for ranged reads, a
// complete commit graph and bitmaps. packs need not be closed.
func OptimizePacks(ctx context.Context, objects *odb.View, packs []*repostate.Pack, options Options) (*Result, error) {
	options.KeepsPointers, options.Detachment = false, Detachment{}
	return repackStoredPacks(ctx, objects, packs, options, &trailer.GraphInput{IsSegment: true, Objects: objects})
}

// OptimizeObjects is OptimizePacks for exactly the objects with the given IDs.
func OptimizeObjects(ctx context.Context, objects *odb.View, ids []object.ID, options Options) (*Result, error) {
	options.applyDefaults()
	indexed, err := extractObjects(ctx, objects, ids, options)
	if err != nil {
		return nil, err
	}
	staging := &stagingArea{spool: indexed.Spool}
	defer staging.spool.Close()
	graph := &trailer.GraphInput{IsSegment: true, Objects: objects, KnownDeltas: odb.DeltaEntries{}}
	return buildStoredPack(ctx, staging, []stagedPack{{entries: indexed.Entries}}, options, graph)
}

func (o *Options) applyDefaults() {
	o.Concurrency = cmp.Or(o.Concurrency, runtime.GOMAXPROCS(0))
	o.MemoryLimit = cmp.Or(o.MemoryLimit, defaultMemoryLimit)
}

func repackStoredPacks(ctx context.Context, objects *odb.View, packs []*repostate.Pack, options Options, graph *trailer.GraphInput) (*Result, error) {
	options.applyDefaults()
	staging := &stagingArea{spool: pack.NewSpool(options.SpoolDirectory)}
	defer staging.spool.Close()
	var inputs []stagedPack
	var err error
	if graph.IsMerge && options.KeptIDs != nil {
		inputs, err = staging.stageSubsets(ctx, objects, packs, options.KeptIDs)
	} else {
		inputs, err = staging.stagePacks(ctx, objects, packs, options.Detachment)
	}
	if err != nil {
		return nil, err
	}
	role := storedpack.GetRole(packs[0].Summary)
	if !slices.ContainsFunc(packs, func(input *repostate.Pack) bool { return storedpack.GetRole(input.Summary) != role }) {
		options.Role = cmp.Or(options.Role, role)
	}
	if err = readKnownChanges(ctx, objects, packs, inputs, graph); err == nil && !graph.IsMerge {
		graph.KnownDeltas, err = readLargeDeltas(ctx, objects, packs, inputs)
	}
	if err != nil {
		return nil, err
	}
	return buildStoredPack(ctx, staging, inputs, options, graph)
}

func buildStoredPack(ctx context.Context, staging *stagingArea, inputs []stagedPack, options Options, graph *trailer.GraphInput) (*Result, error) {
	c, err := newCatalog(staging, inputs, options)
	if err == nil && options.KeptIDs != nil {
		err = c.keepOnly(ctx, options.KeptIDs)
	}
	if err != nil {
		return nil, err
	}
	pointers, err := c.resolvePointers(ctx, graph.Objects)
	if err != nil {
		return nil, err
	}
	c.largeDeltas, c.pointers, graph.Attachments = graph.KnownDeltas, nil, attachment.EncodeList(pointers)
	indexed, err := c.buildPack(ctx, graph.IsMerge)
	if err != nil {
		return nil, err
	}
	if !graph.IsMerge {
		graph.Tips, graph.IsHistorical = c.options.Tips, len(c.options.Tips) > len(options.Tips)
	}
	graph.MinPrefixCount, graph.Role = c.countPrefixObjects(), options.Role
	spool := indexed.Spool
	graph.MaxForwardBytes = min(spool.Size()/forwardShare, maxForwardBytes)
	stored, err := trailer.Write(ctx, spool, trailer.Input{
		Format: options.Format, Pack: spool.NewReader(), Entries: indexed.Entries, Graph: graph,
	})
	if err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return &Result{Pack: stored, References: ListExternalReferences(indexed.Entries, c.referenceSets...), spool: spool}, nil
}

func (c *catalog) buildPack(ctx context.Context, isMerge bool) (*pack.IndexedPack, error) {
	ranks, err := c.rankCommits(ctx, c.options.Tips)
	if err != nil {
		return nil, err
	}
	if !isMerge && c.findHead() == noNode {
		c.sortKeys = make([]uint64, len(c.nodes))
		c.chooseHead(ranks)
	}
	if err := c.chooseEncodings(ctx, isMerge); err != nil {
		return nil, err
	}
	return c.writeVerifiedPack(ctx, c.listOutputOrder(ranks, isMerge))
}

// chooseEncodings bounds the delta chains. An optimizing repack also assigns the tiers and searches deltas.
func (c *catalog) chooseEncodings(ctx context.Context, isMerge bool) error {
	if isMerge {
		return c.boundChains(ctx)
	}
	if err := c.markTips(ctx); err != nil {
		return err
	}
	recent, err := c.markRecentHistory(ctx)
	if err != nil {
		return err
	}
	if err := c.boundChains(ctx); err != nil {
		return err
	}
	if err := c.searchDeltas(ctx); err != nil {
		return err
	}
	c.trimRecentHistory(recent)
	return nil
}
