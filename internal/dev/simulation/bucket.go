package simulation

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// bucket is a memory store that shows every write to the model.
type bucket struct {
	*objstore.Memory
	model *model
	chain *chainModel
	// lostHead is the slot that was the newest when the store lost it, or 0.
	lostHead uint64
	// detachedSlotCount is the largest distance from lostHead of a slot that was written while nothing covered it.
	detachedSlotCount uint64
}

func newBucket(model *model) *bucket {
	chain := &chainModel{
		recorder: model.recorder, acceptedSlots: map[string][]uint64{}, predecessors: map[repostate.Position]repostate.Position{},
		uploads: map[repostate.UploadID]storedUpload{}, lastWritten: map[uint64]repostate.Position{},
	}
	return &bucket{Memory: objstore.NewMemory(), model: model, chain: chain}
}

func isSlotKey(key string) bool {
	_, isSlot := keys.ParseSlotKey(key)
	return isSlot && strings.HasPrefix(key, keys.LogRoot)
}

func isLatestKey(key string) bool {
	name, _ := keys.ParseRepository(key)
	return key == keys.GetLatestKey(name)
}

// isHintKey reports whether key is a fixed key whose readers verify its content against the log.
func isHintKey(key string) bool {
	name, _ := keys.ParseRepository(key)
	return key == keys.GetTailKey(name) || slices.Contains(keys.ListHintKeys(name), key)
}

func (b *bucket) putObject(key string, data []byte) error {
	previous, err := b.Get(context.Background(), key, objstore.Range{})
	switch {
	case isDamagedKey(key):
		b.chain.observeNewObject(key, data)
	case err != nil, isLatestKey(key):
		b.model.observeNewObject(key, data)
	case bytes.Equal(previous, data), isHintKey(key):
	case isSlotKey(key):
		b.model.reportViolation(checkSlotsImmutable, "%s was overwritten", key)
	case strings.HasPrefix(key, keys.LogRoot):
		b.model.reportViolation(checkCheckpoint, "%s was overwritten with other bytes", key)
	default:
		b.model.reportViolation(checkLiveDataStored, "%s was overwritten with other bytes", key)
	}
	return b.Put(context.Background(), key, objstore.NewBody(data))
}

func (b *bucket) createObject(key string, data []byte) error {
	err := b.Create(context.Background(), key, data)
	if err == nil && isDamagedKey(key) {
		b.chain.observeNewObject(key, data)
		if slot, _ := keys.ParseSlotKey(key); b.lostHead > 0 && slot > b.lostHead && b.isLostHeadUncovered() {
			b.detachedSlotCount = max(b.detachedSlotCount, slot-b.lostHead)
		}
	} else if err == nil {
		b.model.observeNewObject(key, data)
	}
	return err
}

func (b *bucket) deleteObjects(storeKeys []string) error {
	for _, key := range storeKeys {
		b.model.observeDeletion(key)
	}
	return b.Delete(context.Background(), storeKeys...)
}
