package ingest

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// hasResentTree reports whether a shallow client has sent the whole tree of its commits, as git does if no advertised
// commit is their base. The push of a full clone is stored as it is, because that is how a user replaces damaged objects.
func (b *uploadBuilder) hasResentTree() bool {
	return b.request.IsShallow && b.received != nil && len(b.thinBases) == 0 && len(b.externalReferences) > 0 && !b.basis.state.HasCondemnedPacks() &&
		!slices.ContainsFunc(b.externalReferences, func(reference typedID) bool { return reference.objectType != object.TypeCommit })
}

// omitStoredObjects returns a pack of the received objects that the repository lacks, and of their delta bases.
func (b *uploadBuilder) omitStoredObjects(ctx context.Context) (*spooledPack, error) {
	ids := make([]object.ID, len(b.received.Entries))
	for index := range ids {
		ids[index] = b.received.Entries[index].ID
	}
	newIDs, err := b.basis.selectNewObjects(ctx, ids)
	if err != nil || len(newIDs) == len(ids) {
		return b.received, err
	}
	var kept []pack.Entry
	newOffsets := map[int64]int64{}
	for _, entry := range selectEntries(b.received.Entries, newIDs) {
		for _, link := range slices.Backward(b.received.listDeltaChain(entry)) {
			if _, isKept := newOffsets[link.Offset]; !isKept {
				kept, newOffsets[link.Offset] = append(kept, link), 0
			}
		}
	}
	return b.buildPack(ctx, len(kept), func(writer *pack.Writer) error {
		for _, entry := range kept {
			newOffsets[entry.Offset] = writer.GetOffset()
			if err := writer.CopyEntry(b.received.Spool, &entry, newOffsets[entry.BaseOffset]); err != nil {
				return err
			}
		}
		return nil
	})
}
