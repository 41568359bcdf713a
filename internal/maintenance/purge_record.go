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

// purgeRecord lists the objects that a purge must remove, and the names that may hold them.
// Pruning destroys the only other evidence of both.
type purgeRecord = repostate.ObjectList

func (m *Maintainer) storePurgeRecord(ctx context.Context, name reponame.Name, record purgeRecord) error {
	data := record.Encode()
	return m.options.Store.Put(ctx, keys.GetPurgeKey(name, data), objstore.NewBody(data))
}

// addStoredPurgeRecords returns the union of record and the stored records of name, and the keys of those.
func (m *Maintainer) addStoredPurgeRecords(ctx context.Context, name reponame.Name, record purgeRecord) (_ purgeRecord, recordKeys []string, _ error) {
	for info, err := range objstore.ListAll(ctx, m.options.Store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.PurgesRoot, name)}) {
		if err != nil {
			return record, nil, err
		}
		stored, err := m.loadPurgeRecord(ctx, info.Key)
		if errors.Is(err, objstore.ErrNotFound) { // A concurrent purge has completed it.
			continue
		} else if err != nil {
			return record, nil, fmt.Errorf("read purge record %s: %w", info.Key, err)
		}
		record.ObjectIDs, record.Names = newObjectIDs(append(record.ObjectIDs, stored.ObjectIDs...)), append(record.Names, stored.Names...)
		recordKeys = append(recordKeys, info.Key)
	}
	return record, recordKeys, nil
}

func (m *Maintainer) loadPurgeRecord(ctx context.Context, key string) (*purgeRecord, error) {
	data, err := m.options.Store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeObjectList(data)
}
