package ingest

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits are explained in journal/resent-objects.md.
const (
	// maxUnsearchedSize is the largest pack whose objects are not looked up in the repository.
	maxUnsearchedSize = 1 << 20
	// maxSearchedUploadCount bounds the lookup tables of unoptimized packs that this lookup reads.
	maxSearchedUploadCount = 64
	// A push that is searched only for its size searches one of those for each bytesPerSearchedUpload, but at least minSearchedUploadCount.
	bytesPerSearchedUpload, minSearchedUploadCount = 512 << 10, 8
	// maxKeptRatio times the omitted bytes, or else maxUnsearchedSize, bounds the bytes that are indexed again for an omission.
	maxKeptRatio = 16
	// maxVerifiedRatio times the received bytes, or times maxUnsearchedSize, bounds the stored packs that are read whole for an omission.
	maxVerifiedRatio = 16
)

// mayHaveResentObjects reports whether the received objects are worth a lookup in the repository.
func (p *pendingPush) mayHaveResentObjects() bool {
	if p.received == nil || len(p.request.Updates) == 0 || slices.Contains(p.request.Options, repostate.ImportOption) {
		return false
	}
	return p.receivedSize > maxUnsearchedSize || p.exceedsPushSizeLimit() || p.hasResentTree() || p.buildsOnOlderHead()
}

// buildsOnOlderHead reports whether the push may repeat the commits between an advertised value of the default branch and the client's base.
func (p *pendingPush) buildsOnOlderHead() bool {
	return slices.ContainsFunc(p.externalReferences, func(reference typedID) bool {
		return reference.objectType == object.TypeCommit && p.basis.state.HeadHistory.OlderHeads.Contains(reference.id)
	})
}

// hasResentTree reports whether a shallow client has sent the whole tree of its commits, as git does if no advertised commit is their base.
func (p *pendingPush) hasResentTree() bool {
	return p.request.IsShallow && len(p.thinBases) == 0 && len(p.externalReferences) > 0 &&
		!slices.ContainsFunc(p.externalReferences, func(reference typedID) bool { return reference.objectType != object.TypeCommit })
}

// omitStoredObjects returns a pack of the received objects that the repository lacks, and of their delta bases.
// An omitted object is in an uncondemned live pack of the basis, so the log protects it as it does any that the push refers to.
// The bounds on the cost of an omission do not apply to a push that exceedsPushSizeLimit.
func (b *uploadBuilder) omitStoredObjects(ctx context.Context) (*spooledPack, error) {
	searched := *b.basis.state
	searched.Packs = b.selectSearchedPacks()
	kept, omittedIDs, err := b.planOmission(ctx, &searched)
	if err == nil && len(omittedIDs) > 0 {
		err = b.repo.VerifyObjects(ctx, &searched, omittedIDs, b.getWholePackLimit(omittedIDs))
	}
	if err != nil || len(omittedIDs) == 0 { // Pushing objects again is how a user replaces a pack that the store cannot return.
		return b.received, context.Cause(ctx)
	}
	return b.buildPack(ctx, len(kept), func(writer *pack.Writer) error {
		newOffsets := make(map[int64]int64, len(kept))
		for _, entry := range kept {
			newOffsets[entry.Offset] = writer.GetOffset()
			if err := writer.CopyEntry(b.received.Spool, &entry, newOffsets[entry.BaseOffset]); err != nil {
				return err
			}
		}
		return nil
	})
}

// planOmission returns the entries that the packs of searched cannot replace, each after its
// delta base, and the sorted IDs of the others. It returns nothing if those are too small to matter.
func (b *uploadBuilder) planOmission(ctx context.Context, searched *repostate.State) (kept []pack.Entry, omittedIDs []object.ID, _ error) {
	if len(searched.Packs) == 0 {
		return nil, nil, nil
	}
	receivedIDs, objects := object.SortIDs(listEntryIDs(b.received.Entries)), b.repo.OpenObjects(searched)
	var copies *reach.Set
	err := objects.RetryOnSamePacks(ctx, func() error {
		copies = reach.NewSet(objects)
		if dominantIDs := b.listDominantIDs(); len(dominantIDs) > 0 {
			if err := copies.AddPresent(ctx, dominantIDs); err != nil || copies.Len() == 0 {
				return err
			}
		}
		return copies.AddPresent(ctx, receivedIDs)
	})
	if err != nil || copies.Len() == 0 {
		return nil, nil, err
	}
	storedIDs, err := copies.ListIDs(ctx)
	if err != nil {
		return nil, nil, err
	}
	_, newIDs := object.SplitSortedIDs(receivedIDs, object.SortIDs(storedIDs))
	kept = b.received.addDeltaBases(selectEntries(b.received.Entries, newIDs))
	if b.keepsTooMuch(sumLengths(kept)) {
		return nil, nil, nil
	}
	_, omittedIDs = object.SplitSortedIDs(receivedIDs, object.SortIDs(listEntryIDs(kept)))
	return kept, omittedIDs, nil
}

// keepsTooMuch reports whether an omission that leaves keptSize bytes is not worth a new pack.
func (b *uploadBuilder) keepsTooMuch(keptSize int64) bool {
	return keptSize > max(maxKeptRatio*(b.received.size-keptSize), maxUnsearchedSize) && !b.exceedsPushSizeLimit()
}

// listDominantIDs returns the sorted IDs of the large entries, if keeping just those excludes an omission. The usual large push
// is one new file, and looking it up first spares the reads that would find its thin bases.
func (b *uploadBuilder) listDominantIDs() []object.ID {
	large := slices.DeleteFunc(slices.Clone(b.received.Entries), func(entry pack.Entry) bool { return entry.Length < b.received.size/maxKeptRatio })
	if !b.keepsTooMuch(sumLengths(large)) {
		return nil
	}
	return object.SortIDs(listEntryIDs(large))
}

// hasNewDominantFiles reports whether no recent push like this one had any of listDominantIDs, according to the index of uploads.
// That index covers more pushes than the newest merged packs do, and needs no read.
func (b *uploadBuilder) hasNewDominantFiles() bool {
	uploads, ids := b.repo.Log.RecentPushes.GetUploads(b.basis.state), b.listDominantIDs()
	return uploads.IsWarm() && len(ids) > 0 && len(b.received.Entries) <= storedpack.MaxFilteredObjects &&
		!slices.ContainsFunc(ids, func(id object.ID) bool { return uploads.FindMatches(storedpack.GetKey(&id)).Count > 0 })
}

// addDeltaBases returns entries and their direct and indirect delta bases, each once, and each after its base.
func (p *spooledPack) addDeltaBases(entries []pack.Entry) (closed []pack.Entry) {
	isAdded := make(map[int64]bool, len(entries))
	for _, entry := range entries {
		start := len(closed)
		for !isAdded[entry.Offset] {
			if closed, isAdded[entry.Offset] = append(closed, entry), true; entry.BaseOffset != 0 {
				index, _ := pack.FindEntry(p.Entries, entry.BaseOffset)
				entry = p.Entries[index]
			}
		}
		slices.Reverse(closed[start:])
	}
	return closed
}

// getWholePackLimit returns the wholePackLimit of Repository.VerifyObjects.
func (b *uploadBuilder) getWholePackLimit(sortedOmittedIDs []object.ID) int64 {
	if b.exceedsPushSizeLimit() || !b.mayReplaceDamagedPack(sortedOmittedIDs) {
		return 0
	}
	return maxVerifiedRatio * max(b.receivedSize, maxUnsearchedSize)
}

// mayReplaceDamagedPack reports whether the push repeats a ref's value or a whole history, as one of docs/recovery.md does.
// A damaged pack can be dropped only if no object depends on its intact blocks.
func (b *uploadBuilder) mayReplaceDamagedPack(sortedOmittedIDs []object.ID) bool {
	return len(b.externalReferences) == 0 || slices.ContainsFunc(b.request.Updates, func(update repostate.RefUpdate) bool {
		_, isOmitted := slices.BinarySearchFunc(sortedOmittedIDs, update.New, object.ID.Compare)
		return isOmitted
	})
}

// selectSearchedPacks returns the uncondemned packs, without the older uploads and merged packs of a busy repository.
func (b *uploadBuilder) selectSearchedPacks() (selected []*repostate.Pack) {
	uploadCount, maxUploadCount, isBounded := 0, maxSearchedUploadCount, !b.exceedsPushSizeLimit()
	if !b.hasResentTree() && !b.buildsOnOlderHead() {
		maxUploadCount = int(min(max(b.receivedSize/bytesPerSearchedUpload, minSearchedUploadCount), maxSearchedUploadCount))
		if b.hasNewDominantFiles() {
			maxUploadCount = 0
		}
	}
	for _, candidate := range slices.Backward(b.basis.state.Packs) {
		if candidate.Condemned {
			continue
		}
		if isBounded && !odb.IsOptimized(candidate) && !packlist.IsFiltered(candidate) {
			if uploadCount++; uploadCount > maxUploadCount {
				continue
			}
		}
		selected = append(selected, candidate)
	}
	slices.Reverse(selected)
	return selected
}

func listEntryIDs(entries []pack.Entry) []object.ID {
	ids := make([]object.ID, len(entries))
	for index := range entries {
		ids[index] = entries[index].ID
	}
	return ids
}

func sumLengths(entries []pack.Entry) (length int64) {
	for index := range entries {
		length += entries[index].Length
	}
	return length
}
