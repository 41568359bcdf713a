package verify

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkPurgeRecords decodes the lists of objects for which a purge searches.
func (c *checker) checkPurgeRecords(ctx context.Context) error {
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.PurgesRoot, c.name)}) {
		var data []byte
		if err == nil {
			data, err = c.Store.Get(ctx, info.Key, objstore.Range{})
		}
		if err == nil {
			_, err = repostate.DecodeObjectList(data)
		}
		if errors.Is(err, repostate.ErrDamaged) {
			c.addProblem("record", info.Key, "%v; copy the key back, or replace it with: packlog gc %s", err, c.name)
		} else if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
	}
	return nil
}
