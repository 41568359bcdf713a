package repolog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The latest checkpoint is a full one under a fixed key, so a cold Log reads it
// beside the listing instead of after it. Writers overwrite it in any order, so
// it may be of any age: the listing alone names the head. See journal/checkpoints.md.

// startLatestRead returns a channel that receives the latest checkpoint, or is closed if that is unusable.
func (l *Log) startLatestRead() <-chan *repostate.Checkpoint {
	result := make(chan *repostate.Checkpoint, 1)
	l.client.startTask(func(ctx context.Context) {
		defer close(result)
		key := keys.GetLatestKey(l.name)
		checkpoint, err, _ := l.reads.Do(key, func() (any, error) { return l.ReadLatestCheckpoint(ctx) })
		if err == nil {
			result <- checkpoint.(*repostate.Checkpoint)
		} else if errors.Is(err, repostate.ErrDamaged) {
			l.discardDamagedCheckpoint(ctx, key, err)
		}
	})
	return result
}

// ReadLatestCheckpoint returns the checkpoint under keys.GetLatestKey, or objstore.ErrNotFound.
func (l *Log) ReadLatestCheckpoint(ctx context.Context) (*repostate.Checkpoint, error) {
	data, err := l.client.store.Get(ctx, keys.GetLatestKey(l.name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	return repostate.DecodeFullCheckpoint(data)
}

func (l *Log) writeLatest(ctx context.Context, state *repostate.State) error {
	if err := l.client.store.Put(ctx, keys.GetLatestKey(l.name), objstore.NewBody(state.NewCheckpoint(0).Encode())); err != nil {
		return fmt.Errorf("write latest checkpoint of %s: %w", l.name, err)
	}
	return nil
}

// outdatesLatest reports whether state has its first pack or has lost its largest, as after
// a creation, a fork or a repack. A cold instance reads the largest pack first.
func outdatesLatest(previous, state *repostate.State) bool {
	if len(previous.Packs) == 0 {
		return len(state.Packs) > 0
	}
	largest := slices.MaxFunc(previous.Packs, func(left, right *repostate.Pack) int { return cmp.Compare(left.Size, right.Size) })
	return !slices.Contains(state.Packs, largest)
}
