package objstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
)

// Memory is a Store in process memory. It starts no goroutine and never
// blocks, so it works inside testing/synctest.
type Memory struct {
	mutex      sync.RWMutex
	objects    map[string]memoryObject
	sortedKeys []string
}

type memoryObject struct {
	data       []byte
	modifiedAt time.Time
	// etag is set only by Create, so that large packs are not hashed.
	etag string
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{objects: make(map[string]memoryObject)}
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, key string, byteRange Range) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	object, found := m.objects[key]
	if !found {
		return nil, fmt.Errorf("get %s: %w", key, ErrNotFound)
	}
	return byteRange.Slice(object.data), nil
}

// Put implements Store.
func (m *Memory) Put(ctx context.Context, key string, body *io.SectionReader) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	data := make([]byte, body.Size())
	if _, err := io.ReadFull(io.NewSectionReader(body, 0, body.Size()), data); err != nil {
		return fmt.Errorf("put %s: read body: %w", key, err)
	}
	if err := RunWriteCheck(ctx); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.insert(key, data, "")
	return nil
}

// Create implements Store.
func (m *Memory) Create(ctx context.Context, key string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, found := m.objects[key]; found {
		return fmt.Errorf("create %s: %w", key, ErrExists)
	}
	m.insert(key, bytes.Clone(data), computeETag(data))
	return nil
}

func (m *Memory) insert(key string, data []byte, etag string) {
	if index, found := slices.BinarySearch(m.sortedKeys, key); !found {
		m.sortedKeys = slices.Insert(m.sortedKeys, index, key)
	}
	m.objects[key] = memoryObject{data: data, modifiedAt: time.Now(), etag: etag}
}

// List implements Store. A page token is the first key of the next page.
func (m *Memory) List(ctx context.Context, query ListQuery) (ListPage, error) {
	if err := ctx.Err(); err != nil {
		return ListPage{}, err
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	var page ListPage
	start, _ := slices.BinarySearch(m.sortedKeys, max(query.Prefix, query.StartAfter+"\x00", query.PageToken))
	for _, key := range m.sortedKeys[start:] {
		suffix, matches := strings.CutPrefix(key, query.Prefix)
		if !matches {
			break
		}
		directory := ""
		if slash := strings.IndexByte(suffix, '/'); query.GroupByDirectory && slash >= 0 {
			directory = key[:len(query.Prefix)+slash+1]
		}
		switch {
		case len(page.Directories) > 0 && page.Directories[len(page.Directories)-1] == directory:
		case len(page.Objects)+len(page.Directories) == query.GetPageSize():
			page.NextPageToken = key
			return page, nil
		case directory != "":
			page.Directories = append(page.Directories, directory)
		default:
			object := m.objects[key]
			page.Objects = append(page.Objects, ObjectInfo{Key: key, Size: int64(len(object.data)), ModifiedAt: object.modifiedAt, ETag: object.etag})
		}
	}
	return page, nil
}

// Delete implements Store.
func (m *Memory) Delete(ctx context.Context, keys ...string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range keys {
		if index, found := slices.BinarySearch(m.sortedKeys, key); found {
			m.sortedKeys = slices.Delete(m.sortedKeys, index, index+1)
			delete(m.objects, key)
		}
	}
	return nil
}

// AbortMultipartUploads implements Store. Memory has no multipart uploads.
func (m *Memory) AbortMultipartUploads(ctx context.Context, _ string, _ UploadFilter) (int, error) {
	return 0, ctx.Err()
}

// GetProfile implements Store. Tests inject lost writes and corrupt objects into a Memory.
func (*Memory) GetProfile() Profile { return GenericProfile }
