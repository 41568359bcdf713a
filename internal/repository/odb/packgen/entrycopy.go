package packgen

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

const (
	// minStreamDuration precedes each further copy of an entry, so that revocations cannot make it read the entry again and again.
	minStreamDuration = time.Minute
	streamChunkSize   = 256 << 10
)

// entryCopy is a temporary copy of a stored entry. Beyond the spare disk space it is
// revocable: a request that needs the space, such as a push, closes its file at any time.
type entryCopy struct {
	// unregister is nil unless the copy is revocable.
	unregister func()

	mutex sync.Mutex
	// spool is nil after closeFile.
	spool      *pack.Spool
	readOffset int64
}

func newEntryCopy(ctx context.Context, directory string) *entryCopy {
	return &entryCopy{spool: pack.NewRequestSpool(admission.WithOptionalDisk(ctx), directory)}
}

// loadEntry fails with pack.ErrSpool if body does not fit, or if the copy is revoked.
func (c *entryCopy) loadEntry(ctx context.Context, body blockcache.Span) error {
	return c.loadFrom(ctx, blockcache.NewStreamReader(ctx, body), body.Length)
}

func (c *entryCopy) loadFrom(ctx context.Context, source io.Reader, length int64) error {
	for remainingBytes := length; remainingBytes > 0; remainingBytes -= admission.MaxSmallRequestSize {
		if !c.isRevocable() && !admission.HasSpareDisk(ctx, remainingBytes) {
			if !hasFreeDisk(ctx, remainingBytes) {
				return pack.ErrSpool
			}
			c.unregister = admission.RegisterRevocableFile(ctx, c.closeFile)
		}
		if _, err := io.CopyN(c, source, min(remainingBytes, admission.MaxSmallRequestSize)); err != nil {
			return err
		}
	}
	return nil
}

// streamOrCopy writes body from its pack until the rest fits a temporary file in directory, and then from that file.
// It writes only a part of body if the copy is revoked.
func streamOrCopy(ctx context.Context, output io.Writer, body blockcache.Span, directory string) (writtenBytes int64, _ error) {
	source, startedAt := blockcache.NewStreamReader(ctx, body), time.Now()
	for time.Since(startedAt) < minStreamDuration || !hasFreeDisk(ctx, body.Length-writtenBytes) {
		byteCount, err := io.CopyN(output, source, min(body.Length-writtenBytes, streamChunkSize))
		if writtenBytes += byteCount; err != nil || writtenBytes == body.Length {
			return writtenBytes, err
		}
	}
	copied := newEntryCopy(ctx, directory)
	defer copied.releaseDisk()
	if err := copied.loadFrom(ctx, source, body.Length-writtenBytes); errors.Is(err, pack.ErrSpool) {
		return writtenBytes, nil
	} else if err != nil {
		return writtenBytes, err
	}
	byteCount, err := io.Copy(output, copied)
	return writtenBytes + byteCount, err
}

func hasFreeDisk(ctx context.Context, byteCount int64) bool {
	meter := admission.NewDiskMeter(admission.WithOptionalDisk(ctx))
	defer meter.Close()
	return meter.SetSize(byteCount) == nil
}

func (c *entryCopy) isRevocable() bool { return c.unregister != nil }

func (c *entryCopy) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.spool == nil {
		return 0, pack.ErrSpool
	}
	return c.spool.Write(data)
}

// Read returns io.EOF before the end of the entry if the file was closed.
func (c *entryCopy) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.spool == nil {
		return 0, io.EOF
	}
	byteCount, err := c.spool.ReadAt(buffer, c.readOffset)
	c.readOffset += int64(byteCount)
	return byteCount, err
}

func (c *entryCopy) closeFile() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.spool != nil {
		_ = c.spool.Close() // The content is no longer needed.
		c.spool = nil
	}
}

func (c *entryCopy) releaseDisk() {
	c.closeFile()
	if c.isRevocable() {
		c.unregister()
	}
}
