package repolog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxIsolatedFailureCount attempts take about a second of backoff.
const maxIsolatedFailureCount = 7

// unreadableError reports a derived object that is worth skipping, but not yet proven damaged.
type unreadableError struct{ key string }

func (e *unreadableError) Error() string { return "the store fails the reads of " + e.key }

func (e *unreadableError) Unwrap() error { return repostate.ErrDamaged }

// derivedReader reads the objects that can be rebuilt, and tells a damaged one from an outage of the store.
type derivedReader struct {
	*logStore
	// unreadableKeys holds the keys of the checkpoints during startDamageConfirmation.
	unreadableKeys sync.Map
}

// ReadDerivedObject reads a checkpoint, a ref table or the tail. A store that verifies its own checksums answers with a
// server error in place of damaged bytes. So the result is repostate.ErrDamaged if the retry period ends with isolated failures.
func (d *derivedReader) ReadDerivedObject(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	data, failureCount, err := d.readUntilFailureCount(ctx, key, byteRange, math.MaxInt)
	if failureCount >= maxIsolatedFailureCount && errors.Is(err, objstore.ErrUnavailable) {
		return nil, fmt.Errorf("%w: %s", repostate.ErrDamaged, err.Error())
	}
	return data, err
}

// tryReadDerivedObject is ReadDerivedObject for a caller that can do without the object. It returns
// an *unreadableError after maxIsolatedFailureCount isolated failures, or while key is being confirmed.
func (d *derivedReader) tryReadDerivedObject(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	if d.isUnreadableKey(key) {
		return nil, &unreadableError{key}
	}
	data, failureCount, err := d.readUntilFailureCount(ctx, key, byteRange, maxIsolatedFailureCount)
	if failureCount == maxIsolatedFailureCount {
		return nil, &unreadableError{key}
	}
	return data, err
}

// readUntilFailureCount counts the consecutive isolated failures: server errors after which the store served the first slot.
// Throttling resets the count only if maxCount is math.MaxInt, because that caller takes the count as proof of damage.
func (d *derivedReader) readUntilFailureCount(ctx context.Context, key string, byteRange objstore.Range, maxCount int) (data []byte, failureCount int, err error) {
	data, err = d.store.Get(objstore.WithRetryCondition(ctx, func(err error) bool {
		if MayReportDamage(err) {
			err = d.probeFirstSlot(ctx, key)
		}
		if err == nil {
			failureCount++
		} else if maxCount == math.MaxInt || !errors.Is(err, objstore.ErrThrottled) {
			failureCount = 0
		}
		return failureCount < maxCount
	}), key, byteRange)
	return data, failureCount, err
}

// MayReportDamage reports whether err, the failure of one attempt of a read, is how a store that verifies
// its own checksums answers for a damaged object. MinIO truncates the body if it has already sent the header.
func MayReportDamage(err error) bool {
	return errors.Is(err, objstore.ErrServerFailure) || errors.Is(err, io.ErrUnexpectedEOF)
}

func (d *derivedReader) isUnreadableKey(key string) bool {
	_, isFound := d.unreadableKeys.Load(key)
	return isFound
}

// startDamageConfirmation skips checkpointKey for one retry period, and deletes it if unreadableKey stays unreadable that long.
func (d *derivedReader) startDamageConfirmation(checkpointKey, unreadableKey string) {
	if _, isStarted := d.unreadableKeys.LoadOrStore(checkpointKey, true); isStarted {
		return
	}
	d.client.startTask(func(ctx context.Context) {
		defer d.unreadableKeys.Delete(checkpointKey)
		if _, err := d.ReadDerivedObject(ctx, unreadableKey, objstore.Range{}); errors.Is(err, repostate.ErrDamaged) {
			d.discardDamagedCheckpoint(ctx, checkpointKey, err)
		}
	})
}

// probeFirstSlot makes one attempt. It reads slot 2 if failingKey is that of slot 1.
func (d *derivedReader) probeFirstSlot(ctx context.Context, failingKey string) error {
	key := keys.GetSlotKey(d.name, 1)
	if key == failingKey {
		key = keys.GetSlotKey(d.name, 2)
	}
	ctx = objstore.WithRetryCondition(ctx, func(error) bool { return false })
	_, err := d.store.Get(ctx, key, objstore.Range{Length: 1})
	return err
}

// ReadOptionalObject reads all of key for a caller that can do without it. It returns
// repostate.ErrDamaged after about a second if the store fails the reads of only that key.
func (d *derivedReader) ReadOptionalObject(ctx context.Context, key string) ([]byte, error) {
	return d.tryReadDerivedObject(ctx, key, objstore.Range{})
}

func (d *derivedReader) discardDamagedCheckpoint(ctx context.Context, key string, cause error) {
	if unreadable, isUnproven := errors.AsType[*unreadableError](cause); isUnproven {
		d.startDamageConfirmation(key, unreadable.key)
		return
	}
	deleteErr := d.store.Delete(ctx, key)
	d.client.options.Logger.WarnContext(ctx, "discarding damaged checkpoint", "key", key, "error", errors.Join(cause, deleteErr))
}
