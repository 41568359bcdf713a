package collection

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A copy may have the bucket name and prefix of its original, and even its endpoint. But a copying tool gives
// keys.OriginKey a new modification time, and a store's own replication marks it as a replica.

// maxOriginTimeError covers the rounding of a modification time to seconds.
const maxOriginTimeError = 2 * time.Second

// locationListing describes the keys under keys.LocationRoot.
type locationListing struct {
	locationKeys []string
	// originTime is the modification time of keys.OriginKey, or zero if that is absent.
	originTime     time.Time
	originTimeKeys []string
}

func listLocation(ctx context.Context, store objstore.Store) (listed locationListing, _ error) {
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.LocationRoot}) {
		switch _, isOriginTime := keys.ParseOriginTimeKey(info.Key); {
		case err != nil:
			return listed, err
		case keys.IsLocationKey(info.Key):
			listed.locationKeys = append(listed.locationKeys, info.Key)
		case info.Key == keys.OriginKey:
			listed.originTime = info.ModifiedAt
		case isOriginTime:
			listed.originTimeKeys = append(listed.originTimeKeys, info.Key)
		}
	}
	return listed, nil
}

func (l locationListing) hasOrigin() bool { return !l.originTime.IsZero() && len(l.originTimeKeys) > 0 }

// checkOrigin returns ErrNeedsRecovery if keys.OriginKey was copied from another bucket.
func (l locationListing) checkOrigin(ctx context.Context, store objstore.Store) error {
	if !l.hasOrigin() {
		return nil
	}
	isRecorded := slices.ContainsFunc(l.originTimeKeys, func(key string) bool {
		recorded, _ := keys.ParseOriginTimeKey(key)
		return l.originTime.Sub(recorded).Abs() < maxOriginTimeError
	})
	if !isRecorded {
		return newRecoveryError("%s was written again at %s", keys.OriginKey, l.originTime.UTC().Format(time.RFC3339))
	}
	switch isReplica, err := objstore.IsReplica(ctx, store, keys.OriginKey); {
	case isReplica:
		return newRecoveryError("the store marks %s as a replica", keys.OriginKey)
	case errors.Is(err, objstore.ErrNotFound):
		return nil
	default:
		return err
	}
}

// recordOrigin creates keys.OriginKey unless it exists, and records its modification time.
func recordOrigin(ctx context.Context, store objstore.Store) error {
	if err := store.Create(ctx, keys.OriginKey, nil); err != nil && !errors.Is(err, objstore.ErrExists) {
		return err
	}
	listed, err := listLocation(ctx, store)
	if err != nil || listed.originTime.IsZero() {
		return err
	}
	return objstore.PutShared(ctx, store, keys.GetOriginTimeKey(listed.originTime), objstore.NewBody(nil))
}
