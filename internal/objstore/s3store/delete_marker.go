package s3store

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/veltrane/packlog/internal/objstore"
)

// If MinIO fails to read an object's metadata in a versioned bucket, it may answer a GET with the delete marker of another
// key. A marker has no metadata that names its key, but a listing never shows a foreign one. See journal/bugs/minio-returns-other-delete-marker.md.

// checkDeleteMarker returns nil if result, a 404 for key, proves that key is absent.
func (c *client) checkDeleteMarker(ctx context.Context, result response, key string) error {
	if result.header.Get("X-Amz-Delete-Marker") != "true" || !c.GetProfile().MayOmitKeys {
		return nil
	}
	parameters := url.Values{"versions": {""}, "prefix": {c.keyPrefix + key}, "max-keys": {"1"}}
	listing, err := c.send(objstore.WithoutTransferClaim(ctx), request{method: http.MethodGet, query: parameters, confirm: expectDocument("ListVersionsResult")})
	if hasErrorCode(err, "AccessDenied") { // MinIO permits the request with s3:ListBucket, so this is another store.
		return nil
	} else if err != nil {
		return err
	}
	for marker := range findElements(listing.body, "DeleteMarker") {
		if findText(marker, "Key") == c.keyPrefix+key {
			return nil
		}
	}
	return fmt.Errorf("%w: the store returned a delete marker that it does not list for this key", objstore.ErrServerFailure)
}
