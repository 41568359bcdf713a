package collection

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// addUnlistedPacks returns listed and, in a purge on a store that may omit keys, the packs
// that have lost their protection during the run, with their attachments, and that a read does not prove absent.
func (c *garbageRemover) addUnlistedPacks(ctx context.Context, listed []storedObject) ([]storedObject, error) {
	if c.InitialState == nil || !c.Policy.IsPartOfPurge() || !c.Store.GetProfile().MayOmitKeys {
		return listed, nil
	}
	state, err := c.LoadState(ctx)
	if err != nil {
		return nil, err
	}
	isKnown := repostate.NewKeySet(state.ListLiveAndPinnedPacks())
	packs := slices.DeleteFunc(c.InitialState.ListLiveAndPinnedPacks(), func(pack *repostate.Pack) bool {
		owner, _ := keys.ParseRepository(pack.Key)
		return isKnown[pack.Key] || owner != c.Repository.Name || pack.IsLFSPrefix()
	})
	attachments, _, err := protection.ListAttachments(ctx, c.Store, packs)
	if err != nil {
		return nil, err
	}
	for _, file := range attachments {
		packs = append(packs, &repostate.Pack{Key: file.Key, Size: file.Size})
	}
	for _, stored := range listed {
		isKnown[stored.key] = true
	}
	packs = slices.DeleteFunc(packs, func(pack *repostate.Pack) bool { return isKnown[pack.Key] })
	isAbsent, err := job.MapConcurrently(ctx, c.CollectionConcurrency, packs, func(ctx context.Context, pack *repostate.Pack) (bool, error) {
		_, err := c.Store.Get(objstore.WithRetryCondition(ctx, func(error) bool { return false }), pack.Key, objstore.Range{Length: 1})
		return errors.Is(err, objstore.ErrNotFound), ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	for index, pack := range packs {
		if stored, ok := parseStoredObject(objstore.ObjectInfo{Key: pack.Key, Size: pack.Size}, c.Policy, c.Clock.ReadTime()); ok && !isAbsent[index] {
			listed = append(listed, stored)
		}
	}
	return listed, nil
}
