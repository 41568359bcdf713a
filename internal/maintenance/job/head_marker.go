package job

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// PutHeadMarker shows incremental backups that the log of name has reached head, and deletes the markers of earlier slots.
// Whatever writes a slot without an upload must call it.
func PutHeadMarker(ctx context.Context, store objstore.Store, name reponame.Name, head repostate.Position) error {
	if err := store.Put(ctx, keys.GetHeadKey(name, head.Slot, [4]byte(head.Hash[:])), objstore.NewBody(nil)); err != nil {
		return err
	}
	var earlierKeys []string
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.HeadsRoot, name)}) {
		if err != nil {
			return err
		}
		if slot, ok := keys.ParseHeadKey(info.Key); ok && slot < head.Slot {
			earlierKeys = append(earlierKeys, info.Key)
		}
	}
	return store.Delete(ctx, earlierKeys...)
}
