package s3store

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/veltrane/packlog/internal/objstore"
)

// An answer without a key digest may be that of another small object: see key_digest.go. MinIO reads the
// metadata for a listing on another path, which omits an unreadable key. So a listing confirms such an answer.

// maxConfirmedObjectCount takes about 2 MiB.
const maxConfirmedObjectCount = 8192

var errUnlistedObject = fmt.Errorf("%w: the store returned an object that it does not list under this key", objstore.ErrServerFailure)

// confirmedObject is an object without a key digest that a listing has shown.
type confirmedObject struct{ key, etag string }

func newConfirmedObjectCache() *otter.Cache[confirmedObject, struct{}] {
	return otter.Must(&otter.Options[confirmedObject, struct{}]{MaximumSize: maxConfirmedObjectCount, Executor: func(task func()) { task() }})
}

// confirmUnnamedObject returns result, the successful answer to the GET r, if it has a key digest or equals the listed object.
// If only their ETags differ, it returns the answer to a conditional GET.
func (c *client) confirmUnnamedObject(ctx context.Context, r request, result response) (response, error) {
	if !c.GetProfile().MayOmitKeys || result.header.Get(keyDigestHeader) != "" {
		return result, nil
	}
	if _, isConfirmed := c.confirmedObjects.GetIfPresent(confirmedObject{r.key, result.getETag()}); isConfirmed {
		return result, nil
	}
	listed, err := c.findListedObject(ctx, r.key)
	if err != nil {
		return response{}, c.describeError(r, err)
	}
	// MinIO stores no object above multipartThreshold inside its metadata, and stores differ in the ETags of multipart uploads.
	if listed.Size == result.getObjectSize() && listed.Size <= multipartThreshold && listed.ETag != "" && listed.ETag != result.getETag() {
		if result, err = c.repeatGetIfMatch(ctx, r, listed.ETag, result); err != nil {
			return response{}, err
		}
	}
	if listed.Size != result.getObjectSize() {
		return response{}, c.describeError(r, errUnlistedObject)
	}
	if etag := result.getETag(); etag != "" {
		c.confirmedObjects.Set(confirmedObject{r.key, etag}, struct{}{})
	}
	return result, nil
}

// repeatGetIfMatch lets the store compare listedETag, because a proxy may have rewritten the ETag of firstResult.
// A store that does not implement If-Match is not MinIO, so firstResult is then valid.
func (c *client) repeatGetIfMatch(ctx context.Context, r request, listedETag string, firstResult response) (response, error) {
	header := http.Header{"If-Match": {`"` + listedETag + `"`}}
	maps.Copy(header, r.header)
	r.header = header
	result, err := c.send(objstore.WithoutTransferClaim(ctx), r)
	switch result.status {
	case http.StatusNotImplemented:
		return firstResult, nil
	case http.StatusPreconditionFailed, http.StatusNotFound, http.StatusRequestedRangeNotSatisfiable:
		return response{}, c.describeError(r, errUnlistedObject)
	}
	return result, err
}

func (r response) getETag() string {
	return strings.Trim(strings.TrimPrefix(r.header.Get("ETag"), "W/"), `"`)
}

// getObjectSize returns the size of the whole object of a successful GET.
func (r response) getObjectSize() int64 {
	if _, _, objectSize, isValid := parseContentRange(r.header.Get("Content-Range")); isValid {
		return objectSize
	}
	return int64(len(r.body))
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
