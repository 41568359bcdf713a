package s3store

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// deleteTimePerKey extends the timeout of a batch delete.
const deleteTimePerKey = 20 * time.Millisecond

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deletedObject `xml:"Object"`
}

type deletedObject struct{ Key string }

// Delete implements objstore.Store with one request. It may return an objstore.PartialDeletionError.
func (c *client) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	return objstore.DeleteFirstBatch(keys, objstore.MaxPageKeys, func(batch []string) error { return c.deleteBatch(ctx, batch) })
}

func (c *client) deleteBatch(ctx context.Context, keys []string) error {
	document := deleteRequest{Quiet: true}
	for _, key := range keys {
		document.Objects = append(document.Objects, deletedObject{c.keyPrefix + key})
	}
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	checksum := md5.Sum(body)
	result, err := c.send(ctx, request{
		method:         http.MethodPost,
		query:          url.Values{"delete": {""}},
		header:         http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(checksum[:])}},
		body:           objstore.NewBody(body),
		processingTime: time.Duration(len(keys)) * deleteTimePerKey,
		confirm:        expectDocument("DeleteResult"),
	})
	if err != nil {
		return err
	}
	return c.checkDeletedKeys(keys, result)
}

// checkDeletedKeys reads the failures of single keys, which the store reports inside a 200 response.
// The whole batch has failed if one failure is final or names no key of the batch, or if every key has failed.
func (c *client) checkDeletedKeys(keys []string, result response) (err error) {
	var partial objstore.PartialDeletionError
	hasFailed := map[string]bool{}
	for result.body = range findElements(result.body, "Error") {
		keyErr, storeKey := c.classifyResponse(http.MethodDelete, result), findText(result.body, "Key")
		if hasErrorCode(keyErr, "NoSuchKey") {
			continue
		}
		if err = fmt.Errorf("DELETE %s: %w", storeKey, keyErr); !errors.Is(err, objstore.ErrTransient) {
			return err
		}
		if hasFailed[storeKey] = true; errors.Is(err, objstore.ErrThrottled) {
			partial.ThrottledCount++
		}
	}
	if err == nil {
		return nil
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if hasFailed[c.keyPrefix+key] {
			partial.RemainingKeys = append(partial.RemainingKeys, key)
		}
	}
	if len(partial.RemainingKeys) < len(hasFailed) || len(partial.RemainingKeys) == len(keys) {
		return err
	}
	return &partial
}
