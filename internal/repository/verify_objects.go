package repository

import (
	"context"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// VerifyObjects returns an error unless the store returns an intact copy of each of ids, which are distinct, from the packs of state. It avoids the shared
// cache, which may hide damage. Unless wholePackLimit is 0, it also verifies every other byte of those copies' packs, and fails if they exceed that size together.
func (r *Repository) VerifyObjects(ctx context.Context, state *repostate.State, ids []object.ID, wholePackLimit int64) error {
	cache, err := odb.NewCache(r.objects.GetStore(), odb.CacheOptions{MemoryBytes: MaxReadMemory / 2})
	if err != nil {
		return err
	}
	defer cache.Close()
	objects := cache.OpenView(state, nil)
	holders, intactIDs, err := packgen.VerifyCopies(ctx, objects, ids)
	if err == nil && len(intactIDs) < len(ids) {
		return odb.ErrNotFound
	}
	if err != nil || wholePackLimit == 0 {
		return err
	}
	var totalSize int64
	for _, holder := range holders {
		totalSize += attachment.GetContentSize(holder)
	}
	if totalSize > wholePackLimit {
		return fmt.Errorf("the packs to verify have %d bytes, and wholePackLimit is %d", totalSize, wholePackLimit)
	}
	for index := 0; err == nil && index < len(holders); index++ {
		err = verifyPackFile(ctx, objects, holders[index])
	}
	return err
}

// verifyPackFile verifies the block checksums of the entries and of the trailer of pack.
func verifyPackFile(ctx context.Context, objects *odb.View, pack *repostate.Pack) error {
	stored, err := packreader.OpenStoredPack(objects.GetReader().Blocks, pack)
	if err == nil {
		_, err = io.Copy(io.Discard, blockcache.NewStreamReader(ctx, stored.GetFileSpan()))
	}
	if err == nil {
		err = objects.CheckAttachedEntries(ctx, pack)
	}
	return err
}
