// Package transfer moves content-addressed objects of any size between stores, in bounded memory.
package transfer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// DefaultConcurrency is the default of Options.Concurrency.
const DefaultConcurrency = 256

const (
	// chunkSize is the length of each ranged read, of which one object has chunkReadAhead in flight.
	chunkSize      = 8 << 20
	chunkReadAhead = 8
	// An object in transit holds its size, from minReservedBytes to maxReservedBytes, out of memoryBudget.
	memoryBudget     = 512 << 20
	minReservedBytes = 256 << 10
	maxReservedBytes = chunkSize * chunkReadAhead
)

// Options is the configuration that all backup commands share. The zero value is valid.
type Options struct {
	// Concurrency is the number of repositories that are processed at once.
	Concurrency int
	// SpoolDirectory holds large objects in transit. The default is the system's temporary directory.
	SpoolDirectory string
	// Progress, if not nil, is updated as the work proceeds.
	Progress *Progress
}

// Progress counts finished work. It may be read at any time.
type Progress struct {
	RepositoryCount atomic.Int64
	// TotalRepositoryCount is 0 while it is unknown.
	TotalRepositoryCount atomic.Int64
	// ByteCount counts the bytes of packs and Git LFS objects that were read.
	ByteCount atomic.Int64
}

// Object names stored content.
type Object struct {
	Key  string
	Hash [sha256.Size]byte
	// MinSize is at most the size of the object. One request reads all bytes after it.
	MinSize int64
	// SkipsHashCheck accepts any content, also that of a key without a hash.
	SkipsHashCheck bool
}

// NewObject describes a pack, a Git LFS object or a purge record, whose key holds its SHA-256.
func NewObject(key string, minSize int64) Object {
	object, name := Object{Key: key, MinSize: minSize}, path.Base(keys.GetIdentity(key))
	decoded, _ := hex.DecodeString(name[strings.LastIndexByte(name, '-')+1:])
	copy(object.Hash[:], decoded)
	return object
}

// Engine holds the resources of one command. It is safe for concurrent use.
type Engine struct {
	// Repositories bounds the repositories in progress.
	Repositories parallel.Pool
	Progress     *Progress

	spoolDirectory string
	memory         *semaphore.Weighted
}

// NewEngine returns an idle Engine.
func NewEngine(options Options) *Engine {
	return &Engine{
		Repositories:   parallel.NewPool(cmp.Or(options.Concurrency, DefaultConcurrency)),
		Progress:       cmp.Or(options.Progress, new(Progress)),
		spoolDirectory: options.SpoolDirectory,
		memory:         semaphore.NewWeighted(memoryBudget),
	}
}

// IsLost reports whether err means that an object is absent or damaged, which another attempt would not change.
func IsLost(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, frame.ErrDamaged) || errors.Is(err, objstore.ErrCorrupt)
}

// CopyObject waits for memory, and passes the verified content of object to write.
func (e *Engine) CopyObject(
	ctx context.Context, store objstore.Store, object Object, write func(content *io.SectionReader) error,
) error {
	return e.runWithMemory(ctx, object, func() error {
		spool, err := e.DownloadObject(ctx, store, object)
		if err != nil {
			return err
		}
		defer spool.Close()
		return write(spool.NewReader())
	})
}

// CheckObject waits for memory, reads object and compares its hash.
func (e *Engine) CheckObject(ctx context.Context, store objstore.Store, object Object) error {
	return e.runWithMemory(ctx, object, func() error { return e.readObject(ctx, store, object, io.Discard) })
}

// DownloadObject returns the verified content of object, without waiting for memory. The caller closes the result.
func (e *Engine) DownloadObject(ctx context.Context, store objstore.Store, object Object) (*pack.Spool, error) {
	spool := pack.NewSpool(e.spoolDirectory)
	if err := e.readObject(ctx, store, object, spool); err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return spool, nil
}

func (e *Engine) runWithMemory(ctx context.Context, object Object, run func() error) error {
	byteCount := min(max(object.MinSize, minReservedBytes), maxReservedBytes)
	if err := e.memory.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer e.memory.Release(byteCount)
	return run()
}

func (e *Engine) readObject(ctx context.Context, store objstore.Store, object Object, output io.Writer) error {
	chunkCount := max(int((object.MinSize+chunkSize-1)/chunkSize), 1)
	readChunk := func(ctx context.Context, index int) ([]byte, error) {
		byteRange := objstore.Range{Offset: int64(index) * chunkSize}
		if index < chunkCount-1 {
			byteRange.Length = chunkSize
		}
		return store.Get(ctx, object.Key, byteRange)
	}
	hasher := sha256.New()
	for chunk, err := range ReadInOrder(ctx, chunkCount, chunkReadAhead, readChunk) {
		if err == nil {
			_, err = output.Write(chunk)
		}
		if err != nil {
			return err
		}
		hasher.Write(chunk)
		e.Progress.ByteCount.Add(int64(len(chunk)))
	}
	if !object.SkipsHashCheck && [sha256.Size]byte(hasher.Sum(nil)) != object.Hash {
		return NewHashMismatchError(object.Key)
	}
	return nil
}

// NewHashMismatchError returns the frame.ErrDamaged for a content-addressed key that holds other content.
func NewHashMismatchError(key string) error {
	return fmt.Errorf("%s is %w: the SHA-256 of its content differs from its key", key, frame.ErrDamaged)
}
