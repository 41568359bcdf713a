//go:build !nogateway

package gateway

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3response"
)

// durableBackend makes writes survive a power loss. It syncs a file before the file gets
// its name, and the name before any response shows it: that of a reader or of a refused writer too.
type durableBackend struct {
	leanBackend
	// syncFile is (*os.File).Sync, except in tests.
	syncFile func(*os.File) error
	// pendingWrites maps a channel, which is closed when the write is durable, to the written key.
	pendingWrites sync.Map
}

// PutObject implements backend.Backend.
func (b *durableBackend) PutObject(ctx context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	defer b.awaitWrites(*input.Key)
	done := make(chan struct{})
	defer b.endWrite(done)
	output, err := b.PutObjectWithPostFunc(ctx, input, func(file *os.File) error {
		defer b.pendingWrites.Store(done, *input.Key)
		return b.syncFile(file)
	})
	if err != nil {
		return output, err
	}
	return output, b.syncParents(filepath.Join(*input.Bucket, *input.Key))
}

// CompleteMultipartUpload implements backend.Backend.
func (b *durableBackend) CompleteMultipartUpload(
	ctx context.Context, input *s3.CompleteMultipartUploadInput,
) (s3response.CompleteMultipartUploadResult, string, error) {
	done := make(chan struct{})
	defer b.endWrite(done)
	b.pendingWrites.Store(done, *input.Key)
	var copyErr error
	result, versionID, err := b.CompleteMultipartUploadWithCopy(ctx, input, func(part, file *os.File) (bool, error) {
		_, err := io.Copy(file, part)
		copyErr = errors.Join(copyErr, err, b.syncFile(file))
		return false, copyErr
	})
	if err == nil {
		err = errors.Join(copyErr, b.syncParents(filepath.Join(*input.Bucket, *input.Key)))
	}
	return result, versionID, err
}

// DeleteObjects implements backend.Backend.
func (b *durableBackend) DeleteObjects(ctx context.Context, input *s3.DeleteObjectsInput) (s3response.DeleteResult, error) {
	result, err := b.leanBackend.DeleteObjects(ctx, input)
	for _, deleted := range result.Deleted {
		err = errors.Join(err, b.syncParents(filepath.Join(*input.Bucket, *deleted.Key)))
	}
	return result, err
}

// GetObject implements backend.Backend.
func (b *durableBackend) GetObject(ctx context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	defer b.awaitWrites(*input.Key)
	return b.leanBackend.GetObject(ctx, input)
}

// ListObjectsV2 implements backend.Backend.
func (b *durableBackend) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	defer b.awaitWrites(aws.ToString(input.Prefix))
	return b.leanBackend.ListObjectsV2(ctx, input)
}

func (b *durableBackend) endWrite(done chan struct{}) {
	b.pendingWrites.Delete(done)
	close(done)
}

// awaitWrites returns once every visible key with prefix is durable.
func (b *durableBackend) awaitWrites(prefix string) {
	for done, key := range b.pendingWrites.Range {
		if strings.HasPrefix(key.(string), prefix) {
			<-done.(chan struct{})
		}
	}
}

// syncParents syncs every existing directory above path, since a write may have created or removed any of them.
func (b *durableBackend) syncParents(path string) error {
	for ; filepath.Dir(path) != path; path = filepath.Dir(path) {
		directory, err := os.Open(filepath.Dir(path))
		if err == nil {
			err = errors.Join(b.syncFile(directory), directory.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
