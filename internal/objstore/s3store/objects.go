package s3store

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// deleteTimePerKey extends the timeout of a batch delete.
const deleteTimePerKey = 20 * time.Millisecond

// Get implements objstore.Store.
func (c *client) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	r := request{method: http.MethodGet, key: key}
	if byteRange != (objstore.Range{}) {
		r.header = http.Header{"Range": {formatRange(byteRange)}}
	}
	result, err := c.send(ctx, r)
	switch {
	case result.status == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	case err != nil:
		return nil, err
	case result.status == http.StatusPartialContent:
		return objstore.Range{Length: byteRange.Length}.Slice(result.body), nil
	default:
		return byteRange.Slice(result.body), nil
	}
}

func formatRange(byteRange objstore.Range) string {
	text := "bytes=" + strconv.FormatInt(byteRange.Offset, 10)
	switch {
	case byteRange.Offset < 0:
		return text
	case byteRange.Length == 0:
		return text + "-"
	default:
		return text + "-" + strconv.FormatInt(byteRange.Offset+byteRange.Length-1, 10)
	}
}

// Put implements objstore.Store.
func (c *client) Put(ctx context.Context, key string, body *io.SectionReader) error {
	if body.Size() > multipartThreshold {
		return c.putMultipart(ctx, key, body)
	}
	_, err := c.send(ctx, request{method: http.MethodPut, key: key, body: body})
	return err
}

// Create implements objstore.Store.
func (c *client) Create(ctx context.Context, key string, data []byte) error {
	_, err := c.send(ctx, request{method: http.MethodPut, key: key, header: http.Header{"If-None-Match": {"*"}}, body: objstore.NewBody(data)})
	return err
}

// Delete implements objstore.Store.
func (c *client) Delete(ctx context.Context, keys ...string) error {
	for batch := range slices.Chunk(keys, objstore.MaxPageKeys) {
		if err := c.deleteBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deletedObject `xml:"Object"`
}

type deletedObject struct{ Key string }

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
	})
	if err != nil {
		return err
	}
	// The store reports the keys that it failed to delete inside a 200 response.
	for result.body = range findElements(result.body, "Error") {
		if err := c.classifyResponse(http.MethodDelete, result); !hasErrorCode(err, "NoSuchKey") {
			return fmt.Errorf("DELETE %s: %w", findText(result.body, "Key"), err)
		}
	}
	return nil
}
