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

// indexPack indexes the request's pack, completes it if it is thin, and
// records what the closure check has to find in the repository.
func (t *transaction) indexPack(ctx context.Context, source completePack, class sizeClass) error {
	t.setUpload(nil)
	t.received.close()
	t.received, t.baseIDs, t.baseSlot = nil, nil, 0
	_, objectCount := measurePack(source)
	t.graph = newObjectGraph(&t.request, t.options.Limits.MaxObjectCount)
	t.graph.remainingMemory.Store(minGraphMemory + memoryPerItem*objectCount + class.extraGraphMemory)
	if source == nil {
		return nil
	}
	var referringBaseIDs []object.ID
	indexed, err := pack.Index(ctx, io.NewSectionReader(source, 0, source.Size()), pack.IndexOptions{
		Format:              t.request.Format,
		Limits:              class.limits,
		SpoolDirectory:      t.options.SpoolDirectory,
		DefersBlobSizeCheck: true,
		ReservesDisk:        true,
		MemoryLimit:         class.indexMemory,
		OpenLargeBase:       t.openLargeBase,
		NewVisitor:          func() pack.ObjectVisitor { return t.graph.addObject },
		ReadBases: func(ctx context.Context, ids []object.ID, yield baseConsumer) error {
			return t.readBases(ctx, ids, class.limits, func(id object.ID, objectType object.Type, content []byte) error {
				if t.baseIDs = append(t.baseIDs, id); objectType != object.TypeBlob {
					referringBaseIDs = append(referringBaseIDs, id)
				}
				if objectType == object.TypeTree {
					if err := t.graph.addThinBase(id, content); err != nil {
						return err
					}
				}
				return yield(id, objectType, content)
			})
		},
	})
	if err != nil {
		t.graph.indexErr = classifyIndexError(err)
		return t.graph.indexErr
	}
	t.received = newSpooledPack(t.request.Format, indexed)
	// An entry that is a delta was received and validated, although the repository has it too.
	t.thinBases = slices.DeleteFunc(selectEntries(indexed.Entries, referringBaseIDs), func(entry pack.Entry) bool { return entry.BaseOffset != 0 })
	t.externalReferences, err = t.graph.takeExternalReferences(indexed.Entries)
	return err
}

type baseConsumer = func(id object.ID, objectType object.Type, content []byte) error

// readBases implements pack.BaseReader. It checks the limits before it reads, and leaves large blobs to openLargeBase.
func (t *transaction) readBases(ctx context.Context, ids []object.ID, limits pack.Limits, yield baseConsumer) error {
	infos, err := t.lookUpBases(ctx, ids)
	if err != nil {
		return &baseReadError{err}
	}
	t.baseSlot = cmp.Or(t.baseSlot, t.basis.state.Slot)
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
	return t.readStoredObjects(ctx, ids, infos, yield)
}

// openLargeBase implements pack.IndexOptions.OpenLargeBase.
func (t *transaction) openLargeBase(ctx context.Context, id object.ID) (int64, io.ReadCloser, error) {
	info, content, err := t.basis.objects.OpenObject(ctx, id)
	if errors.Is(err, odb.ErrNotFound) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, &baseReadError{err}
	}
	if !pack.IsLargeBlob(info.Type, info.Size) { // It was absent for readBases, and the snapshot has moved since.
		return 0, nil, content.Close()
	}
	t.baseIDs = append(t.baseIDs, id)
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
func (t *transaction) readStoredObjects(ctx context.Context, ids []object.ID, infos []odb.Info, yield baseConsumer) error {
	for _, batch := range splitIntoBatches(ids, infos) {
		if err := t.basis.objects.Prefetch(ctx, batch); err != nil {
			return &baseReadError{err}
		}
		for _, id := range batch {
			objectType, content, err := t.basis.objects.ReadObject(ctx, id)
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
func (t *transaction) lookUpBases(ctx context.Context, ids []object.ID) (infos []odb.Info, err error) {
	parents := t.graph.listExternalParents()
	if err := t.basis.catchUpWith(ctx, parents); err != nil {
		return nil, err
	}
	err = t.basis.runCheck(ctx, func() error {
		if err := t.evaluateOnBasis(); err != nil {
			return err
		}
		t.basis.objects.ReadAheadBases(ctx, parents)
		if infos, err = t.basis.objects.LookupForReading(ctx, slices.Concat(ids, parents)); err != nil {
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
