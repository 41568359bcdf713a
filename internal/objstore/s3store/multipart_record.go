package s3store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
)

// uploadRecordsRoot holds one record per multipart upload in progress on MinIO, which lists only those since its last start.
const uploadRecordsRoot = "multipart/"

var uploadRecordSyntax = regexp.MustCompile(`^` + uploadRecordsRoot + `[0-9a-f]{64}\.upload$`)

func isFromMinIO(header http.Header) bool {
	return strings.HasPrefix(header.Get("Server"), "MinIO") || minioHostIDSyntax.MatchString(header.Get("X-Amz-Id-2"))
}

// uploadRecord identifies a multipart upload.
type uploadRecord struct{ key, uploadID string }

func (r uploadRecord) encodeContent() []byte { return []byte(r.uploadID + "\n" + r.key) }

func (r uploadRecord) getRecordKey() string {
	return fmt.Sprintf("%s%x.upload", uploadRecordsRoot, sha256.Sum256(r.encodeContent()))
}

func (c *client) storeUploadRecord(ctx context.Context, record uploadRecord) error {
	return c.retrier.Run(ctx, func(ctx context.Context) error {
		return c.putWhole(ctx, record.getRecordKey(), objstore.NewBody(record.encodeContent()))
	})
}

// loadUploadRecords returns the records that filter selects.
func (c *client) loadUploadRecords(ctx context.Context, filter objstore.UploadFilter) (records []uploadRecord, _ error) {
	for info, err := range objstore.ListAll(ctx, objstore.ConfirmListings(c), objstore.ListQuery{Prefix: uploadRecordsRoot}) {
		var content []byte
		if err == nil && uploadRecordSyntax.MatchString(info.Key) {
			content, err = c.Get(ctx, info.Key, objstore.Range{})
		}
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return nil, err
		}
		if uploadID, key, found := strings.Cut(string(content), "\n"); found && filter(key, info.ModifiedAt) {
			records = append(records, uploadRecord{key: key, uploadID: uploadID})
		}
	}
	return records, nil
}
