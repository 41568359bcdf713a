//go:build !nogateway

package gateway

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/s3err"
)

var bufferPool = sync.Pool{New: func() any { return new([ioBufferSize]byte) }}

// GetBucketAcl runs for every request. The configured bucket exists and has no ACL.
func (b leanBackend) GetBucketAcl(ctx context.Context, input *s3.GetBucketAclInput) ([]byte, error) {
	if *input.Bucket == b.bucket {
		return nil, nil
	}
	return b.Posix.GetBucketAcl(ctx, input)
}

// GetObject resolves the path once and reads two extended attributes. It leaves other
// buckets, conditional reads and unusual errors to versitygw, which has validated the key.
func (b leanBackend) GetObject(ctx context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	if *input.Bucket != b.bucket || input.IfMatch != nil || input.IfNoneMatch != nil {
		return b.Posix.GetObject(ctx, input)
	}
	file, err := os.Open(b.bucket + "/" + *input.Key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchKey)
	} else if err != nil {
		return b.Posix.GetObject(ctx, input)
	}
	output, err := openRange(file, aws.ToString(input.Range))
	if err != nil {
		_ = file.Close()
	}
	return output, err
}

func openRange(file *os.File, rangeHeader string) (*s3.GetObjectOutput, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	offset, length, isPartial, err := backend.ParseObjectRange(info.Size(), rangeHeader)
	if err != nil {
		return nil, err
	}
	etag, _ := meta.XattrMeta{}.RetrieveAttribute(file, "", "", "etag") // A file that was copied into the directory has none.
	output := &s3.GetObjectOutput{
		ContentLength: &length, ETag: new(string(etag)), LastModified: new(info.ModTime()),
		Body: fileRange{io.NewSectionReader(file, offset, length), file},
	}
	if encoded, err := (meta.XattrMeta{}).RetrieveAttribute(file, "", "", "metadata"); err == nil {
		_ = json.Unmarshal(encoded, &output.Metadata) // Without its key digest, a client confirms the object by a listing.
	}
	if isPartial {
		output.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, info.Size()))
	}
	return output, nil
}

// fileRange is a response body.
type fileRange struct {
	*io.SectionReader
	file *os.File
}

func (r fileRange) Close() error { return r.file.Close() }

// WriteTo implements io.WriterTo. For a small range it hides the ReadFrom of output, which allocates a buffer per call.
func (r fileRange) WriteTo(output io.Writer) (int64, error) {
	if buffered, isBuffered := output.(*bufio.Writer); isBuffered && r.Size() > ioBufferSize {
		return r.sendFile(buffered)
	}
	buffer := bufferPool.Get().(*[ioBufferSize]byte)
	defer bufferPool.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{output}, r.SectionReader, buffer[:])
}

// sendFile empties output, which then passes the file to its connection for sendfile(2).
func (r fileRange) sendFile(output *bufio.Writer) (int64, error) {
	_, offset, length := r.Outer()
	if _, err := r.file.Seek(offset, io.SeekStart); err != nil {
		return 0, err
	}
	if err := output.Flush(); err != nil {
		return 0, err
	}
	return output.ReadFrom(io.LimitReader(r.file, length))
}
