//go:build !nogateway

package gateway

import (
	"context"
	"errors"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"
)

// ListObjectsV2 lists a key with one system call in place of four.
func (b leanBackend) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	return b.ListObjectsV2Parametrized(ctx, input, func(string, bool) backend.GetObjFunc { return describeFile })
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
