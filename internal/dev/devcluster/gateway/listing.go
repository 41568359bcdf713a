//go:build !nogateway

package gateway

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3response"
)

// maxETagPageSize is the largest page that has ETags. packlog uses them only in its short listing of a log.
const maxETagPageSize = 32

// ListObjectsV2 lists a key with one or two system calls in place of four. It omits only the
// bucket's own temporary directory, where versitygw omits every directory of that name.
func (b leanBackend) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	describe := func(path string, entry fs.DirEntry) (s3response.Object, error) {
		described, err := describeFile(path, entry)
		if err == nil && aws.ToInt32(input.MaxKeys) <= maxETagPageSize {
			etag, _ := meta.XattrMeta{}.RetrieveAttribute(nil, *input.Bucket, path, "etag") // A file that was copied into the directory has none.
			described.ETag = new(string(etag))
		}
		return described, err
	}
	emptyInput := *input // A listing of no keys checks the bucket, and repeats the parameters.
	emptyInput.MaxKeys = nil
	result, err := b.ListObjectsV2Parametrized(ctx, &emptyInput, func(string, bool) backend.GetObjFunc { return describe })
	if err != nil {
		return result, err
	}
	prefix, delimiter := aws.ToString(input.Prefix), aws.ToString(input.Delimiter)
	var skippedDirectories []string
	if delimiter == "/" && !strings.Contains(prefix, "/") {
		skippedDirectories = []string{posix.MetaTmpDir}
	}
	marker := max(aws.ToString(input.StartAfter), aws.ToString(input.ContinuationToken))
	page, err := backend.Walk(ctx, os.DirFS(*input.Bucket), prefix, delimiter, marker, aws.ToInt32(input.MaxKeys), describe, skippedDirectories)
	result.Contents, result.CommonPrefixes, result.KeyCount = page.Objects, page.CommonPrefixes, new(int32(len(page.Objects)+len(page.CommonPrefixes)))
	result.MaxKeys, result.IsTruncated, result.NextContinuationToken = input.MaxKeys, &page.Truncated, backend.GetPtrFromString(page.NextMarker)
	return result, err
}

func describeFile(path string, entry fs.DirEntry) (s3response.Object, error) {
	if entry.IsDir() || strings.HasPrefix(path, posix.MetaTmpDir+"/") {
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
