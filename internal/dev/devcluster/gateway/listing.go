//go:build !nogateway

package gateway

import (
	"context"
	"errors"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/s3response"
)

// maxETagPageSize is the largest page that has ETags. packlog uses them only in its short listing of a log.
const maxETagPageSize = 32

// ListObjectsV2 lists a key with one or two system calls in place of four.
func (b leanBackend) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	describe := func(path string, entry fs.DirEntry) (s3response.Object, error) {
		described, err := describeFile(path, entry)
		if err == nil && aws.ToInt32(input.MaxKeys) <= maxETagPageSize {
			etag, _ := meta.XattrMeta{}.RetrieveAttribute(nil, *input.Bucket, path, "etag") // A file that was copied into the directory has none.
			described.ETag = new(string(etag))
		}
		return described, err
	}
	return b.ListObjectsV2Parametrized(ctx, input, func(string, bool) backend.GetObjFunc { return describe })
}

func describeFile(path string, entry fs.DirEntry) (s3response.Object, error) {
	if entry.IsDir() {
		return s3response.Object{}, backend.ErrSkipObj
	}
	info, err := entry.Info()
	if errors.Is(err, fs.ErrNotExist) {
		return s3response.Object{}, backend.ErrSkipObj
	} else if err != nil {
		return s3response.Object{}, err
	}
	return s3response.Object{Key: &path, LastModified: new(info.ModTime()), Size: new(info.Size())}, nil
}
