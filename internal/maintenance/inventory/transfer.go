package inventory

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A transfer is a rename to another namespace. What the former tenant had discarded by then follows from the creation under the
// new name and from the packs that its pin keeps. Collection stores that as a record before it releases the pin. See journal/transfer-records.md.

// transferMemoryPerObject covers the bitmaps of one walk.
const transferMemoryPerObject = 16

// RecordTransfer must precede the release of the packs that holder has from source. It does nothing unless that was a transfer.
func RecordTransfer(ctx context.Context, env *job.Environment, holder lineage.SyncedRepository, source repostate.Source) error {
	if source.IsLFSOnly || source.Name.GetNamespace() == holder.Name.GetNamespace() {
		return nil
	}
	incarnations, err := holder.NameHistory.LoadRepositoryIDs(ctx, holder.State)
	incarnation, _ := incarnations.FindBySequence(source.AddedAt)
	if err != nil || !incarnation.IsRenameTarget {
		return ignoreDamage(err)
	}
	record, isStored, err := loadTransferRecord(ctx, env, lineage.LogSegment{SyncedRepository: holder, Incarnation: incarnation, Incarnations: incarnations})
	if record == nil || isStored {
		return job.IgnoreSuperseded(err) // Another collection has released the packs.
	}
	return StorePurgeRecord(ctx, env, source.Name, *record)
}

// ListDiscardedAtTransfer returns the objects that a repository had stored or dropped when a transfer created arrival, and that no ref reached then.
// They are unknown if an earlier release has released the packs, or if the store has lost a slot or pack.
func ListDiscardedAtTransfer(ctx context.Context, env *job.Environment, arrival lineage.LogSegment) (ids ObjectIDs, isKnown bool, _ error) {
	record, _, err := loadTransferRecord(ctx, env, arrival)
	if record == nil {
		return nil, false, err
	}
	return record.ObjectIDs, true, nil
}

// loadTransferRecord reads or computes the record, or returns nil. It reads the states before the records, so one of the two has the facts.
func loadTransferRecord(ctx context.Context, env *job.Environment, arrival lineage.LogSegment) (_ *Record, isStored bool, _ error) {
	formerNames, _, err := lineage.LoadAncestry(ctx, env, arrival.Incarnation)
	if err != nil || len(formerNames) == 0 || formerNames[0].IsInferred {
		return nil, false, ignoreDamage(err)
	}
	transfer := repostate.Transfer{Target: arrival.Name, PinID: arrival.Incarnation.Source.PinID}
	records, err := LoadPurgeRecords(ctx, env, formerNames[0].Name)
	if err != nil {
		return nil, false, err
	}
	for _, record := range records {
		if record.Transfer == transfer {
			return &record, true, nil
		}
	}
	create, err := readCreation(ctx, arrival)
	if create == nil || !job.AreLive(create.Packs, formerNames[0].State.ListLiveAndPinnedPacks()) {
		return nil, false, ignoreDamage(err)
	}
	ids, err := listDiscardedObjects(ctx, env, formerNames, create)
	if err != nil {
		return nil, false, ignoreDamage(err)
	}
	return &Record{ObjectIDs: ids, Slot: create.Settings.OriginSlot, Transfer: transfer}, false, nil
}

// readCreation returns the operation by which a rename has created the repository of arrival, or nil.
func readCreation(ctx context.Context, arrival lineage.LogSegment) (*repostate.Create, error) {
	first, _ := arrival.Incarnations.FindBySequence(arrival.Incarnation.RepositoryID)
	record, err := arrival.Log.History.ReadRecord(ctx, max(first.CreatedSlot, 1))
	if err != nil {
		return nil, err
	}
	for _, decision := range record.Decisions {
		if create := decision.Operation.Create; create != nil && create.Source != nil && *create.Source == first.Source && decision.Verdict.IsAccepted() {
			return create, nil
		}
	}
	return nil, nil
}

// listDiscardedObjects returns what the repository has had in formerNames, nearest first, and the refs of create do not reach.
func listDiscardedObjects(ctx context.Context, env *job.Environment, formerNames []lineage.LogSegment, create *repostate.Create) (ObjectIDs, error) {
	packs := slices.DeleteFunc(slices.Clone(create.Packs), (*repostate.Pack).IsLFSPrefix)
	otherIDs, err := listObjectsOutsidePacks(ctx, env, formerNames, packs)
	if err != nil || len(packs) == 0 {
		return otherIDs, err
	}
	lease, err := admission.Reserve(ctx, admission.Memory, formerNames[0].EstimateReadMemory()+transferMemoryPerObject*int64(job.SumObjectCounts(packs)))
	if err != nil {
		return nil, err
	}
	defer lease.Release()
	ids, err := readPacks(ctx, formerNames[0].SyncedRepository, packs, func(objects *odb.View) ([]object.ID, error) {
		survey := Survey{Objects: objects, Reachable: reach.NewSet(objects)}
		if err := survey.Reachable.AddHistory(ctx, listTips(create.Refs)); err != nil {
			return nil, err
		}
		_, unreachable, err := survey.ReadObjects(ctx, packs...)
		if err != nil {
			return nil, err
		}
		unreachableIDs, listErr := unreachable.ListIDs(ctx)
		reachedIDs, err := survey.selectReachable(ctx, otherIDs, create.LFSObjects)
		return append(unreachableIDs, slices.DeleteFunc(otherIDs, reachedIDs.Contains)...), cmp.Or(listErr, err)
	})
	return NewObjectIDs(ids), err
}

// listObjectsOutsidePacks returns the Git LFS objects of segments, their dropped objects, and those of their protected packs other than packs.
func listObjectsOutsidePacks(ctx context.Context, env *job.Environment, segments []lineage.LogSegment, packs []*repostate.Pack) (ObjectIDs, error) {
	lfsObjects, err := ListUploadedLFSObjects(ctx, env, segments)
	if err != nil {
		return nil, err
	}
	ids, isListed := ListLFSObjectIDs(lfsObjects), repostate.NewKeySet(packs)
	for _, segment := range segments {
		for _, pack := range segment.ListProtectedPacks() {
			if isListed[pack.Key] {
				continue
			}
			storedIDs, err := ListReadableObjectIDs(ctx, env, ProtectedPack{Pack: pack, Owner: segment.SyncedRepository}, segment.Incarnation.CreatedSlot)
			if err != nil {
				return nil, err
			}
			ids, isListed[pack.Key] = append(ids, storedIDs...), true
		}
		droppedIDs, err := ListDroppedObjects(ctx, env, segment)
		if err != nil {
			return nil, err
		}
		ids = append(ids, droppedIDs...)
	}
	return NewObjectIDs(ids), nil
}

// ignoreDamage returns nil for an error that a repetition cannot end.
func ignoreDamage(err error) error {
	if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, objstore.ErrCorrupt) || odb.NeedsOtherPack(err) || errors.Is(err, odb.ErrNotFound) {
		return nil
	}
	return err
}
