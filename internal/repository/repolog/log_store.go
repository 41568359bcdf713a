package repolog

import (
	"context"
	"fmt"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// logStore reads the objects of one log by their keys. It has no knowledge of the log's state.
type logStore struct {
	client *Client
	name   reponame.Name
	// store is the client's store behind guard.
	store objstore.Store
	// reads merges concurrent reads of objects that are known to exist.
	reads singleflight.Group
}

func (s *logStore) readFrame(ctx context.Context, slot uint64) ([]byte, error) {
	return s.store.Get(ctx, keys.GetSlotKey(s.name, slot), objstore.Range{})
}

func (s *logStore) wrapSlotError(slot uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read slot %d of %s: %w", slot, s.name, err)
}

// readStoredRecord is ReadRecord for a slot that must exist, without substitution.
func (s *logStore) readStoredRecord(ctx context.Context, slot uint64) (record *repostate.Record, _ error) {
	frame, err := s.readFrame(ctx, slot)
	if err == nil {
		record, err = repostate.DecodeRecord(frame, slot)
	}
	return record, reportGap(s.wrapSlotError(slot, err))
}

func (s *logStore) readResetRecord(ctx context.Context, slot uint64) (*repostate.Record, error) {
	record, err := s.readStoredRecord(ctx, slot)
	if err == nil && record.GetReset() == nil {
		err = s.wrapSlotError(slot, fmt.Errorf("%w: a later slot expects a reset in it", repostate.ErrDamaged))
	}
	return record, err
}

// EstimateLoadSize returns the size of the largest of the newest checkpoints and slots. Concurrent calls share one listing.
func (s *logStore) EstimateLoadSize() (int64, error) {
	prefix := keys.GetPrefix(keys.LogRoot, s.name)
	size, err, _ := s.reads.Do(prefix, func() (any, error) { return s.findLargestObjectSize(s.client.ctx, prefix) })
	if err != nil {
		return 0, fmt.Errorf("list log of %s: %w", s.name, err)
	}
	return size.(int64), nil
}

func (s *logStore) findLargestObjectSize(ctx context.Context, prefix string) (size int64, _ error) {
	page, err := s.store.List(ctx, objstore.ListQuery{Prefix: prefix, MaxKeys: logPageSize})
	for _, info := range page.Objects {
		if _, isTable := keys.ParseRefTableKey(info.Key); !isTable { // Its blocks are loaded on demand.
			size = max(size, info.Size)
		}
	}
	return size, err
}
