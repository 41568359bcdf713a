package repoimport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// basePrefetchCount is the number of thin bases that load in parallel.
const basePrefetchCount = 256

// bundleFilter selects the objects of a bundle that its imported refs reach. The pack also holds those of
// the stash, of a detached HEAD and of every revision without a ref that 'git bundle create' was given.
type bundleFilter struct {
	format         object.Format
	spoolDirectory string
	indexed        *pack.IndexedPack
	references     referenceCounter
	// objects is nil if the repository has another object format.
	objects *odb.View
	// thinBaseIDs holds the entries of indexed that were read from objects.
	thinBaseIDs map[object.ID]bool
}

// writeBundlePack writes a thin pack of the bundle's objects that the refs of i.source reach. It needs no git.
func (i *Importer) writeBundlePack(ctx context.Context, state *repostate.State, output io.Writer) error {
	file, err := os.Open(i.source.bundle.path)
	if err != nil {
		return err
	}
	defer file.Close()
	filter := &bundleFilter{format: i.source.format, spoolDirectory: i.SpoolDirectory, thinBaseIDs: map[object.ID]bool{}}
	filter.references = referenceCounter{format: filter.format, counts: map[object.ID]int{}, isCounted: map[object.ID]bool{}}
	options := pack.IndexOptions{
		Format: filter.format, Limits: i.Ingester.GetLimits().Limits, SpoolDirectory: i.SpoolDirectory,
		SkipCollisionDetection: true, DefersBlobSizeCheck: true, // The push does both.
		NewVisitor: func() pack.ObjectVisitor { return filter.references.addObject },
	}
	if state.Format == filter.format {
		filter.objects, options.ReadBases, options.OpenLargeBase = i.Repository.OpenObjects(state), filter.readBases, filter.openLargeBase
	}
	filter.indexed, err = pack.Index(ctx, io.NewSectionReader(file, i.source.bundle.offset, math.MaxInt64), options)
	if missing, found := errors.AsType[*pack.MissingBaseError](err); found {
		message := fmt.Sprintf("missing necessary objects: %v; import the prerequisites of the bundle first", missing)
		return repoadmin.CheckVerdict(i.Repository.Name, repostate.Verdict{Code: repostate.Invalid, Message: message})
	} else if err != nil {
		return fmt.Errorf("index %s: %w", i.source.bundle.path, err)
	}
	defer filter.indexed.Spool.Close()
	unreachableIDs, err := filter.references.findUnreachableIDs(filter.indexed.Entries, maps.Values(i.source.refs), func(entry pack.Entry) ([]byte, error) {
		content, err := filter.openEntry(ctx, entry)
		if err != nil {
			return nil, err
		}
		defer content.Close()
		return io.ReadAll(content)
	})
	if err != nil {
		return err
	}
	return filter.writeEntries(ctx, unreachableIDs, output)
}

// readBases implements pack.BaseReader. It leaves large blobs to openLargeBase.
func (f *bundleFilter) readBases(ctx context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
	infos, err := f.objects.LookupForReading(ctx, ids)
	if err != nil {
		return err
	}
	var smallIDs []object.ID
	for index, info := range infos {
		if !info.IsAbsent() && !pack.IsLargeBlob(info.Type, info.Size) {
			smallIDs = append(smallIDs, ids[index])
		}
	}
	for batch := range slices.Chunk(smallIDs, basePrefetchCount) {
		if err := f.objects.Prefetch(ctx, batch); err != nil {
			return err
		}
		for _, id := range batch {
			objectType, content, err := f.objects.ReadObject(ctx, id)
			if f.thinBaseIDs[id] = true; err == nil {
				err = yield(id, objectType, content)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// openLargeBase implements pack.IndexOptions.OpenLargeBase.
func (f *bundleFilter) openLargeBase(ctx context.Context, id object.ID) (int64, io.ReadCloser, error) {
	info, content, err := f.objects.OpenObject(ctx, id)
	if errors.Is(err, odb.ErrNotFound) {
		return 0, nil, nil
	}
	f.thinBaseIDs[id] = true
	return info.Size, content, err
}

// getDeltaBase requires that entry is a delta.
func (f *bundleFilter) getDeltaBase(entry pack.Entry) pack.Entry {
	index, _ := pack.FindEntry(f.indexed.Entries, entry.BaseOffset)
	return f.indexed.Entries[index]
}

// openEntry returns the object of entry. The caller closes it.
func (f *bundleFilter) openEntry(ctx context.Context, entry pack.Entry) (*pack.ChainReader, error) {
	chain := []pack.Entry{entry}
	for entry.BaseOffset != 0 {
		entry = f.getDeltaBase(entry)
		chain = append(chain, entry)
	}
	content := pack.NewChainReader(f.format, nil, func() *pack.Spool { return pack.NewSpool(f.spoolDirectory) })
	for _, link := range slices.Backward(chain) {
		if err := cmp.Or(content.AppendEntry(ctx, io.NewSectionReader(f.indexed.Spool, link.Offset, link.Length)), ctx.Err()); err != nil {
			return nil, errors.Join(err, content.Close())
		}
	}
	return content, nil
}

// writeEntries writes a pack without unreachableIDs and the thin bases.
func (f *bundleFilter) writeEntries(ctx context.Context, unreachableIDs map[object.ID]bool, output io.Writer) error {
	kept := slices.DeleteFunc(slices.Clone(f.indexed.Entries), func(entry pack.Entry) bool { return unreachableIDs[entry.ID] || f.thinBaseIDs[entry.ID] })
	buffered := bufio.NewWriterSize(output, 1<<16)
	writer, err := pack.NewWriter(buffered, f.format, uint32(len(kept)))
	if err != nil {
		return err
	}
	newOffsets := make(map[int64]int64, len(kept))
	for _, entry := range kept {
		newOffsets[entry.Offset] = writer.GetOffset()
		if baseOffset := newOffsets[entry.BaseOffset]; entry.BaseOffset == 0 || baseOffset != 0 {
			err = writer.CopyEntry(f.indexed.Spool, &entry, baseOffset)
		} else if baseID := f.getDeltaBase(entry).ID; f.thinBaseIDs[baseID] || !unreachableIDs[baseID] {
			err = f.writeRefDelta(writer, entry, baseID)
		} else {
			err = f.writeWholeObject(ctx, writer, entry)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	_, err = writer.WriteTrailer()
	return cmp.Or(err, buffered.Flush())
}

func (f *bundleFilter) writeRefDelta(writer *pack.Writer, entry pack.Entry, baseID object.ID) error {
	header, compressed, err := pack.ReadEntry(f.format, f.indexed.Spool, &entry, nil)
	if err != nil {
		return err
	}
	return writer.WriteEntry(pack.EntryHeader{Type: pack.TypeRefDelta, Size: header.Size, BaseID: baseID}, compressed)
}

func (f *bundleFilter) writeWholeObject(ctx context.Context, writer *pack.Writer, entry pack.Entry) error {
	content, err := f.openEntry(ctx, entry)
	if err != nil {
		return err
	}
	defer content.Close()
	return cmp.Or(writer.WriteEntry(pack.EntryHeader{Type: entry.Type, Size: entry.Size}, nil), pack.DeflateStream(ctx, writer, content))
}
