package inventory

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// EraseFromRecords removes ids, which no relative of member stores, from its records of dropped objects.
func EraseFromRecords(ctx context.Context, env *job.Environment, member lineage.SyncedRepository, ids ObjectIDs) error {
	records, err := LoadPurgeRecords(ctx, env, member.Name)
	if err != nil {
		return err
	}
	var obsoleteKeys []string
	for key, record := range records {
		if record.Slot == 0 || !slices.ContainsFunc(record.ObjectIDs, ids.Contains) && !slices.ContainsFunc(record.LFSPointers, ids.containsTarget) {
			continue
		}
		obsoleteKeys = append(obsoleteKeys, key)
		record.ObjectIDs, record.LFSPointers = slices.DeleteFunc(record.ObjectIDs, ids.Contains), slices.DeleteFunc(record.LFSPointers, ids.containsTarget)
		if standsForUnknownObjects(record) {
			continue
		}
		if err := StorePurgeRecord(ctx, env, member.Name, record); err != nil {
			return err
		}
	}
	if err := env.Store.Delete(ctx, obsoleteKeys...); err != nil || len(obsoleteKeys) == 0 {
		return err
	}
	return MarkRecordsChanged(ctx, env, member.Name)
}

// Record lists objects that a purge must search for, because pruning destroys the only other evidence of them.
// With Slot 0 it belongs to an unfinished purge, and Names may hold the objects. Otherwise a collection
// has dropped the objects from the repository of that slot, which descends from Names.
type Record = repostate.ObjectList

// standsForUnknownObjects reports whether record is that of a lost or damaged pack, or of a damaged record.
func standsForUnknownObjects(record Record) bool {
	return record.Slot != 0 && len(record.ObjectIDs)+len(record.LFSPointers) == 0 && record.Transfer == repostate.Transfer{}
}

// ListDroppedObjects returns the objects that collections have dropped from the repository of segment under its name.
func ListDroppedObjects(ctx context.Context, env *job.Environment, segment lineage.LogSegment) (ids []object.ID, _ error) {
	records, err := LoadPurgeRecords(ctx, env, segment.Name)
	for _, record := range records {
		if record.Slot != 0 && segment.ContainsSlot(record.Slot) {
			ids = append(ids, record.ObjectIDs...)
		}
	}
	return ids, err
}

// StorePurgeRecord stores record under a key that depends on its content.
func StorePurgeRecord(ctx context.Context, env *job.Environment, name reponame.Name, record Record) error {
	data := record.Encode()
	return env.Store.Put(ctx, keys.GetPurgeKey(name, data), objstore.NewBody(data))
}

// LoadUnfinishedPurges returns the union of the records of the unfinished purges of name, and their keys. With omitsObjects it skips those that have objects.
func LoadUnfinishedPurges(ctx context.Context, env *job.Environment, name reponame.Name, omitsObjects bool) (record Record, recordKeys []string, _ error) {
	records, err := LoadPurgeRecords(ctx, env, name)
	for key, stored := range records {
		if stored.Slot == 0 && (!omitsObjects || len(stored.ObjectIDs) == 0) {
			record.ObjectIDs, record.Names = NewObjectIDs(append(record.ObjectIDs, stored.ObjectIDs...)), append(record.Names, stored.Names...)
			record.Attribution = max(record.Attribution, stored.Attribution)
			record.Origins, recordKeys = stored.Origins, append(recordKeys, key)
		}
	}
	if len(recordKeys) > 1 { // Another record may have an object from a further origin.
		record.Origins = nil
	}
	return record, recordKeys, err
}

// LoadPurgeRecords returns the records of name by their keys. It lists again if a concurrent purge deletes or replaces one.
func LoadPurgeRecords(ctx context.Context, env *job.Environment, name reponame.Name) (map[string]Record, error) {
	return job.RetrySuperseded(func() (map[string]Record, error) {
		records, hasReplacement := make(map[string]Record), false
		for info, err := range objstore.ListAll(ctx, env.Store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.PurgesRoot, name)}) {
			if err != nil {
				return nil, err
			}
			record, err := loadPurgeRecord(ctx, env, info.Key)
			switch {
			case errors.Is(err, objstore.ErrNotFound):
				err = job.ErrSuperseded
			case errors.Is(err, objstore.ErrCorrupt): // The key may be intact, so it stays.
				record, err = newUnknownRecord(ctx, env, name)
			case errors.Is(err, repostate.ErrDamaged):
				if err = replaceDamagedRecord(ctx, env, name, info.Key); err == nil {
					hasReplacement = true
					continue
				}
			}
			if err != nil {
				return nil, fmt.Errorf("read purge record %s: %w", info.Key, err)
			}
			records[info.Key] = *record
		}
		if hasReplacement {
			return nil, job.ErrSuperseded
		}
		return records, nil
	})
}

// newUnknownRecord returns a record that stands for unknown objects of the last repository of name.
func newUnknownRecord(ctx context.Context, env *job.Environment, name reponame.Name) (*Record, error) {
	repo, err := lineage.SyncRepository(ctx, env, name)
	if err != nil {
		return nil, err
	}
	return &Record{Slot: max(repo.State.Slot, 1)}, nil
}

// replaceDamagedRecord stores a record of unknown objects in place of key, so that a purge asks for their IDs.
func replaceDamagedRecord(ctx context.Context, env *job.Environment, name reponame.Name, key string) error {
	env.Logger.WarnContext(ctx, "replacing a damaged purge record; the IDs of its objects are unknown", "key", key)
	record, err := newUnknownRecord(ctx, env, name)
	if err != nil {
		return err
	}
	if err := StorePurgeRecord(ctx, env, name, *record); err != nil || keys.GetPurgeKey(name, record.Encode()) == key {
		return err
	}
	return env.Store.Delete(ctx, key)
}

// HasLostPack reports whether a record stands for the unknown objects of a pack of segment.
func HasLostPack(ctx context.Context, env *job.Environment, segment lineage.LogSegment) (bool, error) {
	records, err := LoadPurgeRecords(ctx, env, segment.Name)
	for _, record := range records {
		if standsForUnknownObjects(record) && segment.ContainsSlot(record.Slot) {
			return true, nil
		}
	}
	return false, err
}

func loadPurgeRecord(ctx context.Context, env *job.Environment, key string) (*Record, error) {
	data, err := objstore.CorruptionCheck{Store: env.Store}.Get(ctx, key, objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeObjectList(data)
}
