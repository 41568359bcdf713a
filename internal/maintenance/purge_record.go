package maintenance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// purgeRecordHeader is the magic number and the format version. The hash in the key is the checksum.
const purgeRecordHeader = "PLPG\x02"

// purgeRecord lists the objects that a purge must remove, and the names that may hold them.
// Pruning destroys the only other evidence of both.
type purgeRecord struct {
	ObjectIDs objectIDs       `cbor:"1,keyasint"`
	Names     []reponame.Name `cbor:"2,keyasint"`
}

func (m *Maintainer) storePurgeRecord(ctx context.Context, name reponame.Name, record purgeRecord) error {
	buffer := bytes.NewBufferString(purgeRecordHeader)
	if err := cbor.MarshalToBuffer(record, buffer); err != nil {
		return err
	}
	return m.options.Store.Put(ctx, keys.GetPurgeKey(name, buffer.Bytes()), objstore.NewBody(buffer.Bytes()))
}

// addStoredPurgeRecords returns the union of record and the stored records of name, and the keys of those.
func (m *Maintainer) addStoredPurgeRecords(ctx context.Context, name reponame.Name, record purgeRecord) (_ purgeRecord, recordKeys []string, _ error) {
	for info, err := range objstore.ListAll(ctx, m.options.Store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.PurgesRoot, name)}) {
		if err != nil {
			return record, nil, err
		}
		stored, err := m.loadPurgeRecord(ctx, name, info.Key)
		if err != nil && !errors.Is(err, objstore.ErrNotFound) { // A concurrent purge deletes a record that it has completed.
			return record, nil, fmt.Errorf("read purge record %s: %w", info.Key, err)
		}
		record.ObjectIDs, record.Names = newObjectIDs(append(record.ObjectIDs, stored.ObjectIDs...)), append(record.Names, stored.Names...)
		recordKeys = append(recordKeys, info.Key)
	}
	return record, recordKeys, nil
}

func (m *Maintainer) loadPurgeRecord(ctx context.Context, name reponame.Name, key string) (record purgeRecord, err error) {
	data, err := m.options.Store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return record, err
	}
	body, hasHeader := bytes.CutPrefix(data, []byte(purgeRecordHeader))
	if !hasHeader || keys.GetPurgeKey(name, data) != key {
		return record, errors.New("it is damaged or has an unknown format version")
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err == nil {
		err = decoder.Unmarshal(body, &record)
	}
	return record, err
}
