// Package shardstore is a strongly consistent S3 store in the memory of several machines, for benchmarks whose load
// exceeds one machine. It checks no signature and survives no failure of a shard. See journal/full-target.md.
package shardstore

import (
	"fmt"
	"net"
	"net/rpc"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"
)

const treeDegree = 32

// Object is a stored object, or in a listing a common prefix, which has only Key.
type Object struct {
	Key, ETag string
	// ModifiedAt is in Unix milliseconds.
	Size, ModifiedAt int64
	// The content is InlineData, or the concatenation of Extents.
	InlineData []byte
	Extents    []Extent
}

// PutRequest is the argument of Shard.PutObject.
type PutRequest struct {
	Object        Object
	IsConditional bool
}

// ListRequest is the argument of Shard.ListObjects.
type ListRequest struct {
	Prefix, StartAfter string
	GroupsByDirectory  bool
	Limit              int
}

// Shard holds the objects of some keys, and chunks of any objects. Its methods are called through net/rpc.
type Shard struct {
	mutex   sync.RWMutex
	objects *btree.BTreeG[*Object]
	// chunks maps a ChunkID to its bytes.
	chunks sync.Map
}

// ServeShard serves an empty shard until listener fails.
func ServeShard(listener net.Listener) error {
	server := rpc.NewServer()
	if err := server.Register(&Shard{objects: btree.NewG(treeDegree, func(a, b *Object) bool { return a.Key < b.Key })}); err != nil {
		return err
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go server.ServeConn(connection)
	}
}

// PutObject sets previous if the key exists. A conditional request then stores nothing.
func (s *Shard) PutObject(request PutRequest, previous *Object) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	existing, exists := s.objects.Get(&request.Object)
	if exists {
		*previous = *existing
	}
	if !exists || !request.IsConditional {
		request.Object.ModifiedAt = time.Now().UnixMilli()
		s.objects.ReplaceOrInsert(&request.Object)
	}
	return nil
}

// GetObject sets result if key exists.
func (s *Shard) GetObject(key string, result *Object) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if object, exists := s.objects.Get(&Object{Key: key}); exists {
		*result = *object
	}
	return nil
}

// DeleteObjects deletes objectKeys, and appends their extents to extents.
func (s *Shard) DeleteObjects(objectKeys []string, extents *[]Extent) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range objectKeys {
		if object, exists := s.objects.Delete(&Object{Key: key}); exists {
			*extents = append(*extents, object.Extents...)
		}
	}
	return nil
}

// ListObjects appends the first entries of the listing to entries, without their content.
func (s *Shard) ListObjects(request ListRequest, entries *[]Object) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for start, hasMore := max(request.Prefix, request.StartAfter+"\x00"), true; hasMore; {
		hasMore = false
		s.objects.AscendGreaterOrEqual(&Object{Key: start}, func(object *Object) bool {
			suffix, hasPrefix := strings.CutPrefix(object.Key, request.Prefix)
			if !hasPrefix || len(*entries) == request.Limit {
				return false
			}
			name, _, hasSlash := strings.Cut(suffix, "/")
			if !hasSlash || !request.GroupsByDirectory {
				*entries = append(*entries, Object{Key: object.Key, ETag: object.ETag, Size: object.Size, ModifiedAt: object.ModifiedAt})
				return true
			}
			if directory := request.Prefix + name + "/"; directory > request.StartAfter {
				*entries = append(*entries, Object{Key: directory})
			}
			start, hasMore = request.Prefix+name+"0", true // "0" is the successor of "/".
			return false
		})
	}
	return nil
}

// PutChunk stores chunk.
func (s *Shard) PutChunk(chunk Chunk, _ *bool) error {
	s.chunks.Store(chunk.ID, chunk.Data)
	return nil
}

// GetChunk sets data to the bytes of the chunk id.
func (s *Shard) GetChunk(id ChunkID, data *[]byte) error {
	value, _ := s.chunks.Load(id)
	if *data, _ = value.([]byte); *data == nil {
		return fmt.Errorf("chunk %v does not exist", id)
	}
	return nil
}

// DeleteChunks deletes the chunks ids.
func (s *Shard) DeleteChunks(ids []ChunkID, _ *bool) error {
	for _, id := range ids {
		s.chunks.Delete(id)
	}
	return nil
}
