package logguard

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// packReadBackSize is the length of each GET with which an author verifies its pack.
	packReadBackSize = 4 << 20
	// maxHashedPackSize bounds the GET of a caller that has no copy of the pack. Hundreds of calls may share one pack.
	maxHashedPackSize = 256 << 10
)

// isPackLostOrDamaged reports whether pack is live, and an interruption has left it absent or different from source.
// source may be nil. See journal/bugs/author-acknowledges-damaged-upload.md.
func (l *guardedLog) isPackLostOrDamaged(ctx context.Context, pack *repostate.Pack, source *logwriter.PackSource) (bool, error) {
	switch count := l.interruptions.count.Load(); {
	case count == 0, source != nil && count == source.InterruptionCount, !isPackLive(l.state.Load(), pack):
		return false, nil
	case source == nil:
		return l.differsFromKey(ctx, pack)
	}
	hasher := sha256.New()
	for offset := int64(0); offset < source.Body.Size(); offset += packReadBackSize {
		length := min(packReadBackSize, source.Body.Size()-offset)
		content, err := l.store.Bucket.Get(ctx, pack.Key, objstore.Range{Offset: offset, Length: length})
		if errors.Is(err, objstore.ErrNotFound) || err == nil && int64(len(content)) != length {
			return true, nil
		} else if err != nil {
			return false, err
		}
		hasher.Write(content)
	}
	return [sha256.Size]byte(hasher.Sum(nil)) != source.Hash, nil
}

// differsFromKey reports whether the object of pack is absent, or differs from the hash in its key. Of a large one, it reads only the last byte of the pack.
func (l *guardedLog) differsFromKey(ctx context.Context, pack *repostate.Pack) (bool, error) {
	isLarge, byteRange := pack.Size >= maxHashedPackSize, objstore.Range{Length: 2 * maxHashedPackSize} // A manifest may follow the pack.
	if isLarge {
		byteRange = objstore.Range{Offset: pack.Size - 1, Length: 1}
	}
	content, err := l.store.Bucket.Get(ctx, pack.Key, byteRange)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return true, nil
	case err != nil:
		return false, err
	case isLarge || int64(len(content)) == byteRange.Length:
		return len(content) == 0, nil
	}
	return !strings.Contains(pack.Key, fmt.Sprintf("%x", sha256.Sum256(content))), nil
}

// confirmPack stores pack again from source if an interruption has lost or damaged it.
func (l *guardedLog) confirmPack(ctx context.Context, pack *repostate.Pack, source *logwriter.PackSource, readFreshState func(context.Context) (*repostate.State, error)) error {
	if isLost, err := l.isPackLostOrDamaged(ctx, pack, source); err != nil || !isLost {
		return err
	}
	// Collection deletes a pack only after a slot has replaced it.
	if state, err := readFreshState(ctx); err != nil || !isPackLive(state, pack) {
		return err
	}
	l.runtime.Logger.ErrorContext(ctx, "the store has lost an acknowledged pack", "key", pack.Key)
	if source == nil {
		return fmt.Errorf("%w: it has lost the pack %s", objstore.ErrUnavailable, pack.Key)
	}
	return l.store.Bucket.Put(ctx, pack.Key, source.Body)
}

// isPackLost reports whether pack, which may be nil, is absent from the store and live in the applied state.
func (l *guardedLog) isPackLost(ctx context.Context, pack *repostate.Pack) (bool, error) {
	if pack == nil || !isPackLive(l.state.Load(), pack) {
		return false, nil
	}
	_, err := l.store.Bucket.Get(ctx, pack.Key, objstore.Range{Length: 1})
	if errors.Is(err, objstore.ErrNotFound) {
		return true, nil
	}
	return false, err
}

func isPackLive(state *repostate.State, pack *repostate.Pack) bool {
	return slices.ContainsFunc(state.Packs, func(live *repostate.Pack) bool { return live.Key == pack.Key })
}
