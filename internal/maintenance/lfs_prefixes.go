package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// deleteLFSPrefixes deletes the Git LFS objects of the repositories that held the
// name before, unless a pin covers them.
func (c *collection) deleteLFSPrefixes(ctx context.Context) error {
	state := c.getState()
	if state.Status == repostate.Absent || state.Exists() && state.CreatedSlot == 1 {
		return nil
	}
	query := objstore.ListQuery{Prefix: keys.GetPrefix(keys.LFSRoot, c.repository.Name), GroupByDirectory: true}
	for page, err := range objstore.ListPages(ctx, c.options.Store, query) {
		if err != nil {
			return err
		}
		for _, prefix := range page.Directories {
			if !isLFSPrefixGarbage(prefix, state) {
				continue
			}
			if err := c.deletePrefix(ctx, prefix); err != nil {
				return err
			}
		}
	}
	return nil
}

// isLFSPrefixGarbage needs no fence: the Delete that ended the LFS prefix's repository
// raised the validation floor, so nothing can register the LFS prefix again.
func isLFSPrefixGarbage(prefix string, state *repostate.State) bool {
	createdSlot, ok := keys.ParseLFSKey(prefix)
	isDeleted := createdSlot < state.CreatedSlot || createdSlot == state.CreatedSlot && !state.Exists()
	return ok && isDeleted && !state.GetProtectedKeys()[prefix]
}

func (c *collection) deletePrefix(ctx context.Context, prefix string) error {
	for page, err := range objstore.ListPages(ctx, c.options.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return err
		}
		objects := make([]storedObject, len(page.Objects))
		for index, info := range page.Objects {
			objects[index] = storedObject{key: info.Key, size: info.Size}
		}
		if err := c.deleteObjects(ctx, objects); err != nil {
			return err
		}
	}
	return nil
}
