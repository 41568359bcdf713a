package s3store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
)

// uploadRecordsRoot holds one record per multipart upload in progress on MinIO, which lists only those since its last start.
const uploadRecordsRoot = "multipart/"

const uploadRecordMagic, uploadRecordVersion = "PLMU", 1

var uploadRecordSyntax = regexp.MustCompile(`^` + uploadRecordsRoot + `[0-9a-f]{64}\.upload$`)

// uploadRecord identifies a multipart upload.
type uploadRecord struct{ key, uploadID string }

func (r uploadRecord) encodeContent() []byte {
	return frame.Encode(uploadRecordMagic, uploadRecordVersion, []byte(r.uploadID+"\n"+r.key))
}

func (r uploadRecord) getRecordKey() string {
	return fmt.Sprintf("%s%x.upload", uploadRecordsRoot, sha256.Sum256(r.encodeContent()))
}

func (c *client) storeUploadRecord(ctx context.Context, record uploadRecord) error {
	return c.retrier.Run(ctx, func(ctx context.Context) error {
		return c.putWhole(ctx, record.getRecordKey(), objstore.NewBody(record.encodeContent()))
	})
}

// recordedUploads is the result of reading the records.
type recordedUploads struct {
	uploads    []uploadRecord
	recordKeys []string
	// unreadableErr is nil, or wraps objstore.ErrUnreadableUploadRecord.
	unreadableErr error
}

// loadUploadRecords returns the records that filter selects.
func (c *client) loadUploadRecords(ctx context.Context, filter objstore.UploadFilter) (recorded recordedUploads, _ error) {
	for info, err := range objstore.ListAll(ctx, objstore.ConfirmListings(c), objstore.ListQuery{Prefix: uploadRecordsRoot}) {
		if err != nil {
			return recorded, err
		}
		if !uploadRecordSyntax.MatchString(info.Key) {
			continue
		}
		switch record, err := c.readUploadRecord(ctx, info.Key); {
		case errors.Is(err, objstore.ErrNotFound):
		case err != nil:
			recorded.unreadableErr = fmt.Errorf("%w: %s: %w; delete that key once MinIO has expired the upload", objstore.ErrUnreadableUploadRecord, info.Key, err)
		case filter(record.key, info.ModifiedAt):
			recorded.uploads, recorded.recordKeys = append(recorded.uploads, record), append(recorded.recordKeys, info.Key)
		}
	}
	return recorded, ctx.Err()
}

func (c *client) readUploadRecord(ctx context.Context, recordKey string) (uploadRecord, error) {
	content, err := c.Get(ctx, recordKey, objstore.Range{})
	if err == nil {
		content, err = frame.DecodeContentAddressed(uploadRecordMagic, uploadRecordVersion, recordKey, content)
	}
	uploadID, key, _ := strings.Cut(string(content), "\n")
	return uploadRecord{key: key, uploadID: uploadID}, err
}
