package collection

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// addReleasedAttachments gives the attachments of a retired pack the grace period of that pack, on which a running backup relies.
// retiredKeys is that of planGarbage. The log names only the key of a retired pack, so its summary is read from the pack.
func (c *garbageRemover) addReleasedAttachments(ctx context.Context, unprotected []storedObject, retiredKeys map[string]bool) error {
	var garbageKeys []string
	minBase, isCopyBase := uint64(math.MaxUint64), make(map[uint64]bool)
	for _, stored := range unprotected {
		if stored.isExpired && !stored.isManifest && stored.size > c.Attachments.MinBlobBytes && !retiredKeys[keys.GetIdentity(stored.key)] {
			garbageKeys, minBase = append(garbageKeys, stored.key), min(minBase, stored.base)
			isCopyBase[stored.base] = isCopyBase[stored.base] || !stored.isUpload
		}
	}
	possibleOwners := slices.DeleteFunc(slices.Clone(unprotected), func(stored storedObject) bool {
		return !retiredKeys[keys.GetIdentity(stored.key)] || stored.base < minBase || !stored.isUpload && !isCopyBase[stored.base]
	})
	owners, err := job.MapConcurrently(ctx, c.CollectionConcurrency, possibleOwners, c.describeRetiredPack)
	if err != nil {
		return err
	}
	owners = slices.DeleteFunc(owners, func(pack *repostate.Pack) bool { return pack == nil })
	return c.matcher.VisitAttachments(ctx, owners, garbageKeys, func(key string, _ *repostate.Pack) { retiredKeys[keys.GetIdentity(key)] = true })
}

// describeRetiredPack returns nil if stored is deleted or damaged. It sends no request for an upload whose key holds the manifest.
func (c *garbageRemover) describeRetiredPack(ctx context.Context, stored storedObject) (*repostate.Pack, error) {
	if !stored.isUpload {
		pack, err := repository.DescribePack(ctx, c.Store, objstore.ObjectInfo{Key: stored.key, Size: stored.size}, false)
		if errors.Is(err, repository.ErrNoStoredPack) || errors.Is(err, objstore.ErrNotFound) {
			err = nil
		}
		return pack, err
	}
	operation, err := c.Repository.Log.Writer.ReadUploadedOperation(ctx, stored.key)
	if operation == nil || operation.Pack == nil {
		return nil, err
	}
	pack := *operation.Pack
	pack.Key = stored.key
	return &pack, nil
}
