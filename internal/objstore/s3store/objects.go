package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"

	"github.com/veltrane/packlog/internal/objstore"
)

// Get implements objstore.Store.
func (c *client) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	r := request{method: http.MethodGet, key: key, confirm: confirmRead}
	isRanged := byteRange != objstore.Range{}
	if isRanged {
		r.header = http.Header{"Range": {formatRange(byteRange)}}
	}
	result, err := c.send(ctx, r)
	if isRanged && result.status == http.StatusRequestedRangeNotSatisfiable {
		if err := c.checkUnsatisfiableRange(ctx, key, byteRange); err != nil {
			return nil, c.describeError(r, err)
		}
		return nil, nil
	}
	if errors.Is(err, objstore.ErrNotFound) {
		if err := c.checkDeleteMarker(ctx, result, key); err != nil {
			return nil, c.describeError(r, err)
		}
	}
	if err != nil {
		return nil, err
	}
	if result, err = c.confirmUnnamedObject(ctx, r, result); err != nil {
		return nil, err
	}
	if err := c.checkKeyDigest(result, key); err != nil {
		return nil, c.describeError(r, err)
	}
	if isRanged && objstore.IsRangeSupportRequired(ctx) && result.header.Get("Content-Range") == "" {
		return nil, c.describeError(r, fmt.Errorf("the answer to Range %q is the whole object", formatRange(byteRange)))
	}
	if result.header.Get("X-Amz-Replication-Status") == "REPLICA" {
		objstore.ReportReplica(ctx)
	}
	data, err := extractRange(result, byteRange)
	if err != nil {
		return nil, c.describeError(r, err)
	}
	return data, nil
}

// Put implements objstore.Store.
func (c *client) Put(ctx context.Context, key string, body *io.SectionReader) error {
	if body.Size() > multipartThreshold {
		return c.putMultipart(ctx, key, body)
	}
	return c.putWhole(ctx, key, body)
}

func (c *client) putWhole(ctx context.Context, key string, body *io.SectionReader) error {
	return c.sendObject(ctx, key, c.encryptionHeader, body)
}

// Create implements objstore.Store.
func (c *client) Create(ctx context.Context, key string, data []byte) error {
	header := http.Header{"If-None-Match": {"*"}}
	maps.Copy(header, c.encryptionHeader)
	return c.sendObject(ctx, key, header, objstore.NewBody(data))
}

func (c *client) sendObject(ctx context.Context, key string, header http.Header, body *io.SectionReader) error {
	result, err := c.send(ctx, request{method: http.MethodPut, key: key, header: c.addKeyDigest(header, key), body: body, confirm: confirmWrite})
	versionID := result.header.Get("X-Amz-Version-Id")
	if versionID != "" {
		objstore.ReportVersionID(ctx)
	}
	if err == nil && c.guard != nil {
		c.guard.ObserveWrite(versionID != "" && versionID != "null") // "null" is the ID while versioning is suspended.
	}
	return err
}
