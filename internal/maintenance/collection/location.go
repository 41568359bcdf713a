package collection

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A replica may lack the only keys that would show it to be inconsistent. So a bucket
// records its own location, and a process that finds another one knows that it has a copy.

// RecordLocation stores Options.Location unless the bucket has a location. For a copy it returns ErrNeedsRecovery.
func (c *Collector) RecordLocation(ctx context.Context) error {
	isRecorded, err := c.checkLocation(ctx)
	if err != nil || isRecorded {
		return err
	}
	return ReplaceLocation(ctx, c.Store, c.Location)
}

func (c *Collector) checkLocation(ctx context.Context) (isRecorded bool, _ error) {
	if c.Location == "" {
		return false, nil
	}
	storeKeys, err := listLocationKeys(ctx, c.Store)
	if slices.ContainsFunc(storeKeys, func(key string) bool { return key != keys.GetLocationKey(c.Location) }) {
		err = newRecoveryError("the keys under %s were written to another bucket or prefix", c.Location)
	}
	return len(storeKeys) > 0, err
}

// ReplaceLocation makes location, unless that is empty, the only one that the bucket records.
func ReplaceLocation(ctx context.Context, store objstore.Store, location string) error {
	storeKeys, err := listLocationKeys(ctx, store)
	if err != nil || location == "" {
		return err
	}
	ownKey := keys.GetLocationKey(location)
	if err := store.Put(ctx, ownKey, objstore.NewBody(nil)); err != nil {
		return err
	}
	return store.Delete(ctx, slices.DeleteFunc(storeKeys, func(key string) bool { return key == ownKey })...)
}

func listLocationKeys(ctx context.Context, store objstore.Store) (storeKeys []string, _ error) {
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.LocationRoot}) {
		if err != nil {
			return nil, err
		}
		if keys.IsLocationKey(info.Key) {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	return storeKeys, nil
}

// PrepareCollections returns the links of the bucket, or ErrNeedsRecovery if nothing in it may be deleted.
func (c *Collector) PrepareCollections(ctx context.Context) (repository.Links, error) {
	if _, err := c.checkLocation(ctx); err != nil {
		return nil, err
	}
	return repository.ListLinks(ctx, c.Store)
}
