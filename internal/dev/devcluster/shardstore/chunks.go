package shardstore

import (
	"context"
	"math/rand/v2"
	"net"
	"net/rpc"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"
)

const (
	chunkSize        = 256 << 10
	chunkConcurrency = 16
	maxCacheSize     = 4 << 30
	// maxIdleTime keeps the cache below its limit, at which it would refuse new chunks.
	maxIdleTime = 20 * time.Second
	// deletionDelay lets the reads finish that found an object before its deletion.
	deletionDelay = 10 * time.Second
)

// Extent is immutable data whose chunks are striped over all shards.
type Extent struct{ ID, Size int64 }

// ChunkID identifies the chunk at a multiple of chunkSize in an extent.
type ChunkID struct{ ExtentID, Offset int64 }

// Chunk is the argument of Shard.PutChunk.
type Chunk struct {
	ID   ChunkID
	Data []byte
}

// chunkStore reads and writes extents. Its cache spreads the bytes of a popular one over the front ends.
type chunkStore struct {
	shards []*rpc.Client
	cache  *otter.Cache[ChunkID, []byte]
}

func newChunkStore() *chunkStore {
	return &chunkStore{cache: otter.Must(&otter.Options[ChunkID, []byte]{
		MaximumWeight:    maxCacheSize,
		ExpiryCalculator: otter.ExpiryAccessing[ChunkID, []byte](maxIdleTime),
		Weigher:          func(_ ChunkID, data []byte) uint32 { return uint32(min(len(data), chunkSize)) },
	})}
}

func (s *chunkStore) getShard(id ChunkID) *rpc.Client {
	return s.shards[(id.ExtentID+id.Offset/chunkSize)%int64(len(s.shards))]
}

func (s *chunkStore) writeExtent(data []byte) (Extent, error) {
	extent := Extent{ID: rand.Int64N(1 << 62), Size: int64(len(data))}
	var group errgroup.Group
	group.SetLimit(chunkConcurrency)
	for id := (ChunkID{ExtentID: extent.ID}); id.Offset < extent.Size; id.Offset += chunkSize {
		group.Go(func() error {
			return s.getShard(id).Call("Shard.PutChunk", Chunk{id, data[id.Offset:min(id.Offset+chunkSize, extent.Size)]}, nil)
		})
	}
	return extent, group.Wait()
}

// readRange returns the bytes from start to end of the concatenation of extents.
func (s *chunkStore) readRange(ctx context.Context, extents []Extent, start, end int64) (net.Buffers, error) {
	type chunkRange struct {
		id         ChunkID
		start, end int64
	}
	var ranges []chunkRange
	for _, extent := range extents {
		for offset, extentEnd := max(start, 0), min(end, extent.Size); offset < extentEnd; offset += chunkSize - offset%chunkSize {
			id := ChunkID{extent.ID, offset - offset%chunkSize}
			ranges = append(ranges, chunkRange{id, offset - id.Offset, min(extentEnd-id.Offset, chunkSize)})
		}
		start, end = start-extent.Size, end-extent.Size
	}
	buffers := make(net.Buffers, len(ranges))
	var group errgroup.Group
	group.SetLimit(chunkConcurrency)
	for index, part := range ranges {
		group.Go(func() error {
			data, err := s.cache.Get(ctx, part.id, otter.LoaderFunc[ChunkID, []byte](s.loadChunk))
			if err == nil {
				buffers[index] = data[part.start:part.end]
			}
			return err
		})
	}
	return buffers, group.Wait()
}

func (s *chunkStore) loadChunk(_ context.Context, id ChunkID) (data []byte, err error) {
	err = s.getShard(id).Call("Shard.GetChunk", id, &data)
	return data, err
}

// scheduleDeletion deletes extents after deletionDelay.
func (s *chunkStore) scheduleDeletion(extents []Extent) {
	idsByShard := map[*rpc.Client][]ChunkID{}
	for _, extent := range extents {
		for id := (ChunkID{ExtentID: extent.ID}); id.Offset < extent.Size; id.Offset += chunkSize {
			idsByShard[s.getShard(id)] = append(idsByShard[s.getShard(id)], id)
		}
	}
	for shard, ids := range idsByShard {
		time.AfterFunc(deletionDelay, func() { _ = shard.Call("Shard.DeleteChunks", ids, nil) }) // A failure only leaks memory.
	}
}
