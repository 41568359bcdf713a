package recovery

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// deleteUsage deletes the cached usage of every namespace, which may describe slots that the copy lacks.
func (e *executor) deleteUsage(ctx context.Context) error {
	var storeKeys []string
	for info, err := range objstore.ListAll(ctx, e.store, objstore.ListQuery{Prefix: keys.UsageRoot}) {
		if err != nil {
			return err
		}
		if keys.IsUsageKey(info.Key) {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	return e.deleteKeys(ctx, storeKeys)
}
