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

// RecordLocation stores Options.Location and the origin unless the bucket has them. For a copy it returns ErrNeedsRecovery.
func (c *Collector) RecordLocation(ctx context.Context) error {
	listed, err := c.checkLocation(ctx)
	if err != nil || c.Location == "" || len(listed.locationKeys) > 0 && listed.hasOrigin() {
		return err
	}
	if err := objstore.PutShared(ctx, c.Store, keys.GetLocationKey(c.Location), objstore.NewBody(nil)); err != nil {
		return err
	}
	return recordOrigin(ctx, c.Store)
}

func (c *Collector) checkLocation(ctx context.Context) (listed locationListing, err error) {
	if c.Location == "" {
		return listed, nil
	}
	if listed, err = listLocation(ctx, c.Store); err != nil {
		return listed, err
	}
	if slices.ContainsFunc(listed.locationKeys, func(key string) bool { return key != keys.GetLocationKey(c.Location) }) {
		return listed, newRecoveryError("the keys under %s were written to another bucket or prefix", c.Location)
	}
	return listed, listed.checkOrigin(ctx, c.Store)
}

// ReplaceLocation makes location, unless that is empty, the only one that the bucket records, and gives it a new origin.
func ReplaceLocation(ctx context.Context, store objstore.Store, location string) error {
	listed, err := listLocation(ctx, store)
	if err != nil || location == "" {
		return err
	}
	ownKey := keys.GetLocationKey(location)
	if err := store.Put(ctx, ownKey, objstore.NewBody(nil)); err != nil {
		return err
	}
	otherKeys := slices.DeleteFunc(listed.locationKeys, func(key string) bool { return key == ownKey })
	if err := store.Delete(ctx, slices.Concat(otherKeys, listed.originTimeKeys, []string{keys.OriginKey})...); err != nil {
		return err
	}
	return recordOrigin(ctx, store)
}

// PrepareCollections returns the links of the bucket, or ErrNeedsRecovery if nothing in it may be deleted.
func (c *Collector) PrepareCollections(ctx context.Context) (repository.Links, error) {
	if _, err := c.checkLocation(ctx); err != nil {
		return nil, err
	}
	return repository.ListLinks(ctx, c.Store)
}
