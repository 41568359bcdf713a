package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// ErrOverwritten reports that a key no longer holds the data of a successful Create.
var ErrOverwritten = errors.New("the store has overwritten or lost a created object")

// CreateOrCompare creates key, and reports whether it holds data afterwards. Unlike
// Store.Create, it recognizes the first copy of its own hedged or retried request.
func CreateOrCompare(ctx context.Context, store Store, key string, data []byte) (isStored bool, _ error) {
	if err := store.Create(ctx, key, data); !errors.Is(err, ErrExists) {
		return err == nil, err
	}
	stored, err := store.Get(ctx, key, Range{})
	return err == nil && bytes.Equal(stored, data), err
}

// ConfirmCreate precedes every answer that depends on key starting with data, which a Create has written.
// If the store's profile has MayOverwrite, it waits for delay, so that the racing writes of key end, and
// reads key again. A write that takes longer remains undetected. On other stores it returns nil at once.
func ConfirmCreate(ctx context.Context, store Store, key string, data []byte, delay time.Duration) error {
	if !store.GetProfile().MayOverwrite {
		return nil
	}
	if !ctxtime.Sleep(ctx, delay) {
		return context.Cause(ctx)
	}
	stored, err := store.Get(ctx, key, Range{Length: int64(len(data))})
	if errors.Is(err, ErrNotFound) || err == nil && !bytes.Equal(stored, data) {
		return fmt.Errorf("%w: %s", ErrOverwritten, key)
	}
	return err
}
