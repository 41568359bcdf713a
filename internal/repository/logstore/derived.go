package logstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// UnreadableError reports a derived object that is worth skipping, but not yet proven damaged.
type UnreadableError struct{ key string }

func (e *UnreadableError) Error() string { return "the store fails the reads of " + e.key }

func (e *UnreadableError) Unwrap() error { return repostate.ErrDamaged }

// ReadDerivedObject reads a checkpoint, a ref table or the tail. It returns repostate.ErrDamaged
// if the store fails the reads of key for the retry period, while it serves the first slot.
func (s *Store) ReadDerivedObject(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	data, err := s.newCorruptionCheck(key).Get(ctx, key, byteRange)
	if errors.Is(err, objstore.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %s", repostate.ErrDamaged, err.Error())
	}
	return data, err
}

// TryReadDerivedObject is ReadDerivedObject for a caller that can do without the object. It returns
// an *UnreadableError after about a second, or at once while the damage of key is being confirmed.
func (s *Store) TryReadDerivedObject(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	if !s.isUnreadableKey(key) {
		if data, err := s.newCorruptionCheck(key).TryGet(ctx, key, byteRange); !errors.Is(err, objstore.ErrCorrupt) {
			return data, err
		}
	}
	return nil, &UnreadableError{key}
}

func (s *Store) newCorruptionCheck(key string) objstore.CorruptionCheck {
	if key == keys.GetSlotKey(s.Name, 1) {
		return objstore.CorruptionCheck{Store: s.Bucket, ControlKey: keys.GetSlotKey(s.Name, 2)}
	}
	return objstore.CorruptionCheck{Store: s.Bucket, ControlKey: keys.GetSlotKey(s.Name, 1)}
}

func (s *Store) isUnreadableKey(key string) bool {
	_, isFound := s.unreadableKeys.Load(key)
	return isFound
}

// ReadPossiblyDamagedRecord is ReadRecord, but returns repostate.ErrDamaged if the retry period ends with isolated server errors.
func (s *Store) ReadPossiblyDamagedRecord(ctx context.Context, slot uint64) (*repostate.SlotRecord, error) {
	frame, err := s.ReadDerivedObject(ctx, keys.GetSlotKey(s.Name, slot), objstore.Range{})
	if err != nil {
		return nil, s.WrapSlotError(slot, err)
	}
	return repostate.DecodeRecord(frame, slot)
}

// TryReadRecord is ReadPossiblyDamagedRecord for a caller that can do without the record. It gives up after about a second.
func (s *Store) TryReadRecord(ctx context.Context, slot uint64) (*repostate.SlotRecord, error) {
	frame, err := s.TryReadDerivedObject(ctx, keys.GetSlotKey(s.Name, slot), objstore.Range{})
	if err != nil {
		return nil, s.WrapSlotError(slot, err)
	}
	return repostate.DecodeRecord(frame, slot)
}
