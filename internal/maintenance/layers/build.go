package layers

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// MaxObjectBytes is the size above which an object is not copied. Its transfer takes longer than its lookup.
	MaxObjectBytes = 4 << 20
	// MaxBusyBlobBytes replaces it for blobs with Options.OmitsLargeBlobs. See journal/upload-index.md.
	MaxBusyBlobBytes = 64 << 10
	// memoryPerMember covers a member, its path and its entry in the set of selected IDs.
	memoryPerMember = 256 + maxPathLength
	// maxSizeOrderedBytes is the inflated size up to which requests read a layer whole, so that its blobs need not be in path order.
	maxSizeOrderedBytes = 32 << 20
	// maxStrideCount bounds LayerSections.EntryCounts, which every checkpoint holds.
	maxStrideCount = 4096
)

// ErrTooLarge reports a layer that would exceed Options.MaxBytes, or the memory that one job may reserve.
var ErrTooLarge = errors.New("the layer exceeds MaxBytes or the memory limit")

// Options configures Build.
type Options struct {
	repack.Options
	// MaxBytes limits the stored size of the layer, and MaxPackBytes the entries of each pack.
	MaxBytes, MaxPackBytes int64
	// MaxHistoryBytes limits the inflated size of the objects of Plan.FormerHeads.
	MaxHistoryBytes int64
	// OmitsLargeBlobs suits a layer that is soon replaced, after which every instance would read those blobs again.
	OmitsLargeBlobs bool
	// DeltaSource, unless nil, replaces the objects of Build in the search for similar blobs. Layers show no similarity.
	DeltaSource *odb.View
}

// Build passes each pack of the layer of plan to storePack, which must not retain it.
// The packs hold no delta, so one request reads any object.
func Build(ctx context.Context, objects *odb.View, plan *Plan, options Options, storePack func(*repack.Result) error) error {
	var memory admission.Reservation
	defer memory.Release()
	reserveMemory := func(count int) error {
		err := memory.Reserve(ctx, int64(count)*memoryPerMember+options.MemoryLimit, admission.None)
		if errors.Is(err, admission.ErrTooLarge) {
			return ErrTooLarge
		}
		return err
	}
	members, err := selectMembers(ctx, objects, plan, reserveMemory)
	if err != nil {
		return err
	}
	members, inflatedBytes, err := omitLargeMembers(ctx, objects, members, &options)
	if err != nil {
		return err
	}
	if inflatedBytes <= maxSizeOrderedBytes {
		slices.SortStableFunc(members, compareBlobSizes)
	}
	memory.Release() // Other jobs hold disk space while they wait for memory.
	disk, err := admission.Reserve(ctx, admission.Disk, min(inflatedBytes, options.MaxBytes)+min(inflatedBytes, options.MaxPackBytes))
	if err != nil {
		return err
	}
	defer disk.Release()
	if err := reserveMemory(len(members)); err != nil {
		return err
	}
	staged := pack.NewSpool(options.SpoolDirectory)
	defer staged.Close()
	if err := stageMembers(ctx, objects, members, staged, options.MaxBytes); err != nil {
		return err
	}
	if members, err = omitSimilarBlobs(ctx, cmp.Or(options.DeltaSource, objects), members); err != nil {
		return err
	}
	for len(members) > 0 {
		count := countPackMembers(members, options.MaxPackBytes)
		output, err := buildPack(ctx, members[:count], staged, options.Options)
		if err != nil {
			return err
		}
		if options.MaxBytes -= output.Pack.Size; options.MaxBytes < 0 {
			return errors.Join(ErrTooLarge, output.Close())
		}
		if err := errors.Join(storePack(output), output.Close()); err != nil {
			return err
		}
		members = members[count:]
	}
	return nil
}

func listIDs(members []member) []object.ID {
	ids := make([]object.ID, len(members))
	for index := range members {
		ids[index] = members[index].id
	}
	return ids
}

func omitLargeMembers(ctx context.Context, objects *odb.View, members []member, options *Options) (kept []member, inflatedBytes int64, err error) {
	infos, err := objects.Lookup(ctx, listIDs(members))
	kept = members[:0]
	for index, info := range infos {
		members[index].size = info.Size
		isLarge := info.Size > MaxObjectBytes || options.OmitsLargeBlobs && info.Type == object.TypeBlob && info.Size > MaxBusyBlobBytes
		if !isLarge && (members[index].section != sectionHistory || inflatedBytes+info.Size <= options.MaxHistoryBytes) {
			kept, inflatedBytes = append(kept, members[index]), inflatedBytes+info.Size
		}
	}
	return kept, inflatedBytes, err
}

// stageMembers appends the entries of members to staged in the order of their sources, so that it loads each block once.
func stageMembers(ctx context.Context, objects *odb.View, members []member, staged *pack.Spool, maxBytes int64) error {
	return objects.VisitWholeEntries(ctx, listIDs(members), func(index int, entry []byte) error {
		next := &members[index]
		if next.length > 0 {
			return nil
		}
		if next.offset, next.length = staged.Size(), int64(len(entry)); next.offset+next.length > maxBytes {
			return ErrTooLarge
		}
		_, err := staged.Write(entry)
		return err
	})
}

// countPackMembers returns the number of first members that fit maxPackBytes, and at least 1.
func countPackMembers(members []member, maxPackBytes int64) int {
	for index := range members {
		if maxPackBytes -= members[index].length; maxPackBytes < 0 {
			return max(index, 1)
		}
	}
	return len(members)
}

func buildPack(ctx context.Context, members []member, staged *pack.Spool, options repack.Options) (*repack.Result, error) {
	output, err := repack.BuildPlainPack(ctx, listIDs(members), options, func(writer *pack.Writer, index int) error {
		entry := io.NewSectionReader(staged, members[index].offset, members[index].length)
		return writer.CopyEntries(io.LimitReader(entry, entry.Size()), 1) // The limit sizes the copy buffer.
	})
	if err == nil {
		output.Pack.Sections = describeSections(members, output.Pack.Size)
	}
	return output, err
}

func describeSections(members []member, packSize int64) *repostate.LayerSections {
	stride := (packSize/maxStrideCount/blockcache.BlockSize + 1) * blockcache.BlockSize
	sections := &repostate.LayerSections{BlobOffset: pack.HeaderSize, TreeOffset: pack.HeaderSize, Stride: stride}
	counts, offset := make([]uint64, packSize/stride+1), int64(pack.HeaderSize)
	for _, next := range members {
		counts[offset/stride]++
		if offset += next.length; next.section < sectionBlobs {
			sections.BlobOffset = offset
		}
		if next.section < sectionTrees {
			sections.TreeOffset = offset
		}
	}
	for _, count := range counts[:offset/stride+1] {
		sections.EntryCounts = binary.AppendUvarint(sections.EntryCounts, count)
	}
	return sections
}
