package s3store

import (
	"context"
	"fmt"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/veltrane/packlog/internal/objstore"
)

// An answer without a key digest may be that of another small object: see key_digest.go. MinIO reads the
// metadata for a listing on another path, which omits an unreadable key. So a listing confirms such an answer.

const (
	// maxForeignObjectSize is the size of the buffers that MinIO reuses. An object that it has compressed to fit one can have any size.
	maxForeignObjectSize = 4 << 10
	// maxConfirmedObjectCount takes about 2 MiB.
	maxConfirmedObjectCount = 8192
)

var errUnlistedObject = fmt.Errorf("%w: the store returned an object that it does not list under this key", objstore.ErrServerFailure)

// confirmedObject is an object without a key digest that a listing has shown.
type confirmedObject struct{ key, etag string }

func newConfirmedObjectCache() *otter.Cache[confirmedObject, struct{}] {
	return otter.Must(&otter.Options[confirmedObject, struct{}]{MaximumSize: maxConfirmedObjectCount, Executor: func(task func()) { task() }})
}

// checkUnnamedObject returns nil if result, a successful GET of key, has a key digest, is large on an unrecognized store, or equals the listed object.
func (c *client) checkUnnamedObject(ctx context.Context, result response, key string) error {
	if !c.GetProfile().MayOmitKeys || result.header.Get(keyDigestHeader) != "" {
		return nil
	}
	size := int64(len(result.body))
	if _, _, objectSize, isValid := parseContentRange(result.header.Get("Content-Range")); isValid {
		size = objectSize
	}
	object := confirmedObject{key, strings.Trim(strings.TrimPrefix(result.header.Get("ETag"), "W/"), `"`)}
	isLarge, isMinIO := size > maxForeignObjectSize, c.isMinIO(result.header)
	if _, isConfirmed := c.confirmedObjects.GetIfPresent(object); isConfirmed || isLarge && !isMinIO {
		return nil
	}
	listed, err := c.findListedObject(ctx, key)
	if err != nil {
		return err
	}
	// Other stores need not list the ETag of a GET, and MinIO's has been compared only for small objects.
	if listed.Size != size || isMinIO && !isLarge && object.etag != "" && listed.ETag != object.etag {
		return errUnlistedObject
	}
	if object.etag != "" {
		c.confirmedObjects.Set(object, struct{}{})
	}
	return nil
}

// checkUnsatisfiableRange returns nil if status 416 can be the answer to byteRange of key.
func (c *client) checkUnsatisfiableRange(ctx context.Context, key string, byteRange objstore.Range) error {
	if !c.GetProfile().MayOmitKeys {
		return nil
	}
	listed, err := c.findListedObject(ctx, key)
	if err == nil && listed.Size > max(0, byteRange.Offset) {
		return errUnlistedObject
	}
	return err
}

func (c *client) findListedObject(ctx context.Context, key string) (objstore.ObjectInfo, error) {
	page, err := c.List(objstore.WithoutTransferClaim(ctx), objstore.ListQuery{Prefix: key, MaxKeys: 1})
	if err != nil {
		return objstore.ObjectInfo{}, err
	}
	if len(page.Objects) == 0 || page.Objects[0].Key != key {
		return objstore.ObjectInfo{}, errUnlistedObject
	}
	return page.Objects[0], nil
}
