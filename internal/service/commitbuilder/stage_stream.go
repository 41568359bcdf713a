package commitbuilder

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// lookupBatchSize bounds the memory of one lookup of ReadSizes.
const lookupBatchSize = 4096

// OpenBlob is ReadBlob in constant memory. The caller closes the reader.
func (s *Stage) OpenBlob(ctx context.Context, id object.ID) (io.ReadCloser, error) {
	if blob, isAdded := s.added[id]; isAdded {
		return io.NopCloser(bytes.NewReader(blob.content)), nil
	}
	_, content, err := s.stored.OpenObject(ctx, id)
	return content, err
}

// PrefetchObjects loads the stored objects of ids in parallel.
func (s *Stage) PrefetchObjects(ctx context.Context, ids []object.ID) error {
	return s.stored.Prefetch(ctx, ids)
}

// ReadSizes is ReadSize for each of ids, in parallel.
func (s *Stage) ReadSizes(ctx context.Context, ids []object.ID) (map[object.ID]int64, error) {
	sizes := make(map[object.ID]int64, len(ids))
	var storedIDs []object.ID
	for _, id := range ids {
		if staged, isAdded := s.added[id]; isAdded {
			sizes[id] = int64(len(staged.content))
		} else {
			storedIDs = append(storedIDs, id)
		}
	}
	for batch := range slices.Chunk(storedIDs, lookupBatchSize) {
		infos, err := s.stored.Lookup(ctx, batch)
		if err != nil {
			return nil, err
		}
		for index, info := range infos {
			sizes[batch[index]] = info.Size
		}
	}
	return sizes, nil
}
