package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// maxPrefetchSize bounds the thin bases that are loaded in parallel, in inflated bytes.
const maxPrefetchSize = 16 << 20

// packIndexer admits a push, and sets its indexedPack.
type packIndexer struct {
	*pendingPush
	phases  *phaseTimer
	uploads *uploadBuilder
	// baseIDs holds the thin bases of every type, and baseSlot the slot of the oldest state that supplied one.
	baseIDs  []object.ID
	baseSlot uint64
}

// indexPack indexes the request's pack, completes it if it is thin, and
// records what the closure check has to find in the repository.
func (x *packIndexer) indexPack(ctx context.Context, source completePack, class sizeClass) error {
	x.uploads.setUpload(nil)
	x.received.close()
	x.received, x.baseIDs, x.baseSlot = nil, nil, 0
	size, objectCount := measurePack(source)
	x.receivedSize = size
	x.graph = newObjectGraph(&x.request, x.options.Limits.MaxObjectCount)
	x.graph.remainingMemory.Store(minGraphMemory + memoryPerItem*objectCount + class.extraGraphMemory)
	if source == nil {
		return nil
	}
	var referringBaseIDs []object.ID
	indexed, err := pack.Index(ctx, io.NewSectionReader(source, 0, source.Size()), pack.IndexOptions{
		Format:              x.request.Format,
		Limits:              class.limits,
		SpoolDirectory:      x.options.SpoolDirectory,
		DefersBlobSizeCheck: true,
		ReservesDisk:        true,
		MemoryLimit:         class.indexMemory,
		OpenLargeBase:       x.openLargeBase,
		NewVisitor:          func() pack.ObjectVisitor { return x.graph.addObject },
		ReadBases: func(ctx context.Context, ids []object.ID, yield baseConsumer) error {
			return x.readBases(ctx, ids, class.limits, func(id object.ID, objectType object.Type, content []byte) error {
				if x.baseIDs = append(x.baseIDs, id); objectType != object.TypeBlob {
					referringBaseIDs = append(referringBaseIDs, id)
				}
				if objectType == object.TypeTree {
					if err := x.graph.addThinBase(id, content); err != nil {
						return err
					}
				}
				return yield(id, objectType, content)
			})
		},
	})
	if err != nil {
		x.graph.indexErr = classifyIndexError(err)
		return x.graph.indexErr
	}
	x.received = newSpooledPack(x.request.Format, indexed)
	// An entry that is a delta was received and validated, although the repository has it too.
	x.thinBases = slices.DeleteFunc(selectEntries(indexed.Entries, referringBaseIDs), func(entry pack.Entry) bool { return entry.BaseOffset != 0 })
	x.externalReferences, err = x.graph.takeExternalReferences(indexed.Entries)
	return err
}

type baseConsumer = func(id object.ID, objectType object.Type, content []byte) error

// readBases implements pack.BaseReader. It checks the limits before it reads, and leaves large blobs to openLargeBase.
func (x *packIndexer) readBases(ctx context.Context, ids []object.ID, limits pack.Limits, yield baseConsumer) error {
	infos, err := x.lookUpBases(ctx, ids)
	if err != nil {
		return &baseReadError{err}
	}
	x.baseSlot = cmp.Or(x.baseSlot, x.basis.state.Slot)
	var totalSize int64
	for index, info := range infos {
		totalSize += info.Size
		switch {
		case info.Size > limits.MaxDeltaBaseSize:
			return &pack.LimitError{Name: pack.LimitDeltaBaseSize, Limit: limits.MaxDeltaBaseSize}
		case totalSize > limits.MaxInflatedSize:
			return &pack.LimitError{Name: pack.LimitInflatedSize, Limit: limits.MaxInflatedSize}
		case pack.IsLargeBlob(info.Type, info.Size):
			infos[index] = odb.Info{}
		}
	}
	return x.readStoredObjects(ctx, ids, infos, yield)
}

// openLargeBase implements pack.IndexOptions.OpenLargeBase.
func (x *packIndexer) openLargeBase(ctx context.Context, id object.ID) (int64, io.ReadCloser, error) {
	info, content, err := x.basis.objects.OpenObject(ctx, id)
	if errors.Is(err, odb.ErrNotFound) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, &baseReadError{err}
	}
	if !pack.IsLargeBlob(info.Type, info.Size) { // It was absent for readBases, and the view has moved since.
		return 0, nil, content.Close()
	}
	x.baseIDs = append(x.baseIDs, id)
	return info.Size, baseStream{content}, nil
}

// baseStream wraps the errors of a stored object in baseReadError.
type baseStream struct{ io.ReadCloser }

func (s baseStream) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	if err != nil && err != io.EOF {
		err = &baseReadError{err}
	}
	return count, err
}

// readStoredObjects yields those of ids that are present according to infos.
func (x *packIndexer) readStoredObjects(ctx context.Context, ids []object.ID, infos []odb.Info, yield baseConsumer) error {
	for _, batch := range splitIntoBatches(ids, infos) {
		if err := x.basis.objects.Prefetch(ctx, batch); err != nil {
			return &baseReadError{err}
		}
		for _, id := range batch {
			objectType, content, err := x.basis.objects.ReadObject(ctx, id)
			if err != nil {
				return &baseReadError{err}
			}
			if err := yield(id, objectType, content); err != nil {
				return err
			}
		}
	}
	return nil
}

// lookUpBases returns an Info for each of ids. It first rejects a stale push, which then reads no base.
// The lookup includes the pushed commits' parents, so that the closure check finds their index blocks loaded.
func (x *packIndexer) lookUpBases(ctx context.Context, ids []object.ID) (infos []odb.Info, err error) {
	parents := x.graph.listExternalParents()
	if err := x.basis.catchUpWith(ctx, parents); err != nil {
		return nil, err
	}
	err = x.basis.runCheck(ctx, func() error {
		if err := x.evaluateOnBasis(); err != nil {
			return err
		}
		x.basis.objects.ReadAheadBases(ctx, parents)
		if infos, err = x.basis.objects.LookupForReading(ctx, slices.Concat(ids, parents)); err != nil {
			return err
		}
		infos = infos[:len(ids)]
		// On fresh state an absent base is left to the indexer, because the pack itself may hold it.
		if slices.ContainsFunc(infos, odb.Info.IsAbsent) {
			return errAbsentBase
		}
		return nil
	})
	if errors.Is(err, errAbsentBase) {
		err = nil
	}
	return infos, err
}

var errAbsentBase = newRejection("", "a delta base is absent")

// splitIntoBatches groups the present objects among ids by maxPrefetchSize.
func splitIntoBatches(ids []object.ID, infos []odb.Info) [][]object.ID {
	var batches [][]object.ID
	var batchSize int64
	for index, info := range infos {
		if info.IsAbsent() {
			continue
		}
		if batchSize += info.Size; batches == nil || batchSize > maxPrefetchSize {
			batches, batchSize = append(batches, nil), info.Size
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], ids[index])
	}
	return batches
}

// selectEntries returns the entries whose ID is in ids, which it sorts.
func selectEntries(entries []pack.Entry, ids []object.ID) []pack.Entry {
	if len(ids) == 0 {
		return nil
	}
	slices.SortFunc(ids, object.ID.Compare)
	var selected []pack.Entry
	for _, entry := range entries {
		if _, found := slices.BinarySearchFunc(ids, entry.ID, object.ID.Compare); found {
			selected = append(selected, entry)
		}
	}
	return selected
}
