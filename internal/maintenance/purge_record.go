package maintenance

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// purgeRecord lists objects that a purge must search for, because pruning destroys the only other evidence of them.
// With Slot 0 it belongs to an unfinished purge, and Names may hold the objects. Otherwise a collection
// has dropped the objects from the repository of that slot, which descends from Names.
// Such a record without objects stands for those of a lost or damaged pack.
type purgeRecord = repostate.ObjectList

func (m *Maintainer) storePurgeRecord(ctx context.Context, name reponame.Name, record purgeRecord) error {
	data := record.Encode()
	return m.options.Store.Put(ctx, keys.GetPurgeKey(name, data), objstore.NewBody(data))
}

// addUnfinishedPurges returns the union of record and the records of the unfinished purges of name, and the keys of those.
func (m *Maintainer) addUnfinishedPurges(ctx context.Context, name reponame.Name, record purgeRecord) (_ purgeRecord, recordKeys []string, _ error) {
	records, err := m.loadPurgeRecords(ctx, name)
	for key, stored := range records {
		if stored.Slot == 0 {
			record.ObjectIDs, record.Names = newObjectIDs(append(record.ObjectIDs, stored.ObjectIDs...)), append(record.Names, stored.Names...)
			recordKeys = append(recordKeys, key)
		}
	}
	return record, recordKeys, err
}

// loadPurgeRecords returns the records of name by their keys. It lists again if a concurrent purge deletes or replaces one.
func (m *Maintainer) loadPurgeRecords(ctx context.Context, name reponame.Name) (map[string]purgeRecord, error) {
	return retrySuperseded(func() (map[string]purgeRecord, error) {
		records := make(map[string]purgeRecord)
		for info, err := range objstore.ListAll(ctx, m.options.Store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.PurgesRoot, name)}) {
			if err != nil {
				return nil, err
			}
			record, err := m.loadPurgeRecord(ctx, info.Key)
			if errors.Is(err, objstore.ErrNotFound) {
				err = errSuperseded
			}
			if err != nil {
				return nil, fmt.Errorf("read purge record %s: %w", info.Key, err)
			}
			records[info.Key] = *record
		}
		return records, nil
	})
}

// hasLostPack reports whether a record stands for the unknown objects of a pack of segment.
func (m *Maintainer) hasLostPack(ctx context.Context, segment logSegment) (bool, error) {
	records, err := m.loadPurgeRecords(ctx, segment.Name)
	for _, record := range records {
		if record.Slot != 0 && len(record.ObjectIDs) == 0 && segment.containsSlot(record.Slot) {
			return true, nil
		}
	}
	return false, err
}

func (m *Maintainer) loadPurgeRecord(ctx context.Context, key string) (*purgeRecord, error) {
	data, err := m.options.Store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeObjectList(data)
}
