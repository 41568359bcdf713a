package s3store

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// multipartThreshold is where parallel parts repay two additional round trips.
	multipartThreshold = 16 << 20
	maxSinglePutSize   = 5 << 30
	minPartSize        = 8 << 20
	maxPartCount       = 10_000
	parallelPartCount  = 8
	// backgroundPartCount keeps the output of a large merge from filling a link that commits use. See journal/high-rates.md.
	backgroundPartCount = 2
	// assemblyBytesPerSecond is the slowest rate at which a store may join the parts.
	assemblyBytesPerSecond = 4 << 20
)

type completeRequest struct {
	XMLName xml.Name       `xml:"CompleteMultipartUpload"`
	Parts   []uploadedPart `xml:"Part"`
}

type uploadedPart struct {
	PartNumber int
	ETag       string
}

func (c *client) putMultipart(ctx context.Context, key string, body *io.SectionReader) error {
	result, err := c.sendWithRetries(ctx, request{
		method:  http.MethodPost,
		key:     key,
		query:   url.Values{"uploads": {""}},
		header:  c.addKeyDigest(c.encryptionHeader, key),
		confirm: expectDocument("InitiateMultipartUploadResult"),
	})
	if err != nil {
		return err
	}
	uploadID := findText(result.body, "UploadId")
	if uploadID == "" { // A store could take a part without an ID for the whole object.
		return fmt.Errorf("start multipart upload of %s: %w: the response has no UploadId", key, objstore.ErrTransient)
	}
	if !c.mayForgetUploads(result.header) {
		return c.finishMultipart(ctx, key, uploadID, body)
	}
	record := uploadRecord{key: key, uploadID: uploadID}
	if err = c.storeUploadRecord(ctx, record); err == nil {
		err = c.finishMultipart(ctx, key, uploadID, body)
	}
	if err == nil {
		_ = c.Delete(ctx, record.getRecordKey()) // AbortMultipartUploads deletes the records that remain.
	}
	return err
}

// mayForgetUploads reports whether the store is MinIO, which lists no multipart upload from before its restart.
func (c *client) mayForgetUploads(header http.Header) bool { return c.isMinIO(header) }

// finishMultipart stores body through the multipart upload with uploadID.
func (c *client) finishMultipart(ctx context.Context, key, uploadID string, body *io.SectionReader) error {
	parts, err := c.uploadParts(ctx, key, uploadID, body)
	if err == nil {
		err = c.completeUpload(ctx, key, uploadID, parts, body.Size())
	}
	if err == nil {
		return nil
	}
	// Best effort: AbortMultipartUploads finds the uploads that remain.
	abortErr := c.abortUpload(context.WithoutCancel(ctx), key, uploadID)
	if !isUploadMissing(err) && !isUploadMissing(abortErr) {
		return err
	}
	// A collector aborted the upload, or the reply to its completion was lost. Nobody can abort a single PUT.
	if body.Size() <= maxSinglePutSize {
		return c.putWhole(ctx, key, body)
	}
	return fmt.Errorf("%w: %w", objstore.ErrTransient, err)
}

// isUploadMissing is also true of InvalidPart, which a completion gets while an abort is deleting the parts.
func isUploadMissing(err error) bool {
	return hasErrorCode(err, "NoSuchUpload") || hasErrorCode(err, "InvalidPart")
}

func (c *client) sendWithRetries(ctx context.Context, r request) (result response, err error) {
	err = c.retrier.Run(ctx, func(ctx context.Context) error {
		result, err = c.send(ctx, r)
		return err
	})
	return result, err
}

func (c *client) uploadParts(ctx context.Context, key, uploadID string, body *io.SectionReader) ([]uploadedPart, error) {
	partSize := max(minPartSize, (body.Size()+maxPartCount-1)/maxPartCount)
	parts := make([]uploadedPart, (body.Size()+partSize-1)/partSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelPartCount)
	if admission.IsBackground(ctx) {
		group.SetLimit(backgroundPartCount)
	}
	for index := range parts {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			offset := int64(index) * partSize
			result, err := c.sendWithRetries(ctx, request{
				method:  http.MethodPut,
				key:     key,
				query:   url.Values{"uploadId": {uploadID}, "partNumber": {strconv.Itoa(index + 1)}},
				body:    io.NewSectionReader(body, offset, min(partSize, body.Size()-offset)),
				confirm: confirmWrite,
			})
			parts[index] = uploadedPart{PartNumber: index + 1, ETag: result.header.Get("ETag")}
			return err
		})
	}
	return parts, group.Wait()
}

func (c *client) completeUpload(ctx context.Context, key, uploadID string, parts []uploadedPart, size int64) error {
	body, err := xml.Marshal(completeRequest{Parts: parts})
	if err != nil {
		return err
	}
	_, err = c.sendWithRetries(ctx, request{
		method:         http.MethodPost,
		key:            key,
		query:          url.Values{"uploadId": {uploadID}},
		body:           objstore.NewBody(body),
		processingTime: time.Duration(size/assemblyBytesPerSecond) * time.Second,
		confirm:        expectDocument("CompleteMultipartUploadResult"),
	})
	return err
}

func (c *client) abortUpload(ctx context.Context, key, uploadID string) error {
	_, err := c.send(ctx, request{method: http.MethodDelete, key: key, query: url.Values{"uploadId": {uploadID}}, confirm: confirmNoError})
	return err
}

// AbortMultipartUploads implements objstore.Store.
func (c *client) AbortMultipartUploads(ctx context.Context, prefix string, filter objstore.UploadFilter) (int, error) {
	isSelected := func(key string, startedAt time.Time) bool {
		return strings.HasPrefix(key, prefix) && filter(key, startedAt)
	}
	var recorded recordedUploads
	listed, isMinIO, err := c.listMultipartUploads(ctx, isSelected)
	if isMinIO {
		recorded, err = c.loadUploadRecords(ctx, isSelected)
	}
	if err != nil {
		return 0, fmt.Errorf("list multipart uploads under %s: %w", prefix, classifyCleanupError(err))
	}
	isAborted := make(map[uploadRecord]bool)
	for _, upload := range slices.Concat(listed, recorded.uploads) {
		if err := c.abortUpload(ctx, upload.key, upload.uploadID); err != nil && !isUploadMissing(err) {
			return len(isAborted), classifyCleanupError(err)
		}
		isAborted[upload] = true
	}
	return len(isAborted), cmp.Or(c.retrier.Wrap(c).Delete(ctx, recorded.recordKeys...), recorded.unreadableErr)
}

// listMultipartUploads lists the uploads of the whole bucket, because MinIO takes a prefix for an exact key.
func (c *client) listMultipartUploads(ctx context.Context, filter objstore.UploadFilter) (uploads []uploadRecord, isMinIO bool, _ error) {
	for query := (url.Values{"uploads": {""}}); ; {
		result, err := c.send(ctx, request{method: http.MethodGet, query: query, confirm: expectDocument("ListMultipartUploadsResult")})
		if err != nil {
			return nil, false, err
		}
		for upload := range findElements(result.body, "Upload") {
			startedAt, err := time.Parse(time.RFC3339, findText(upload, "Initiated"))
			if err != nil {
				return nil, false, err
			}
			if key, isInStore := strings.CutPrefix(findText(upload, "Key"), c.keyPrefix); isInStore && filter(key, startedAt) {
				uploads = append(uploads, uploadRecord{key: key, uploadID: findText(upload, "UploadId")})
			}
		}
		if findText(result.body, "IsTruncated") != "true" {
			return uploads, c.mayForgetUploads(result.header), nil
		}
		keyMarker := findText(result.body, "NextKeyMarker")
		if keyMarker == "" {
			return nil, false, errors.New("the listing is truncated but has no NextKeyMarker")
		}
		query.Set("key-marker", keyMarker)
		query.Set("upload-id-marker", findText(result.body, "NextUploadIdMarker"))
	}
}
