package repolog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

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

// ReadDerivedObject reads a checkpoint, a ref table or the tail. A store that verifies its own checksums answers with a
// server error in place of damaged bytes. So the result is repostate.ErrDamaged if the retry period ends with isolated failures.
func (r *Reader) ReadDerivedObject(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	data, failureCount, err := r.readUntilFailureCount(ctx, key, byteRange, math.MaxInt)
	if failureCount >= maxIsolatedFailureCount && errors.Is(err, objstore.ErrUnavailable) {
		return nil, fmt.Errorf("%w: %s", repostate.ErrDamaged, err.Error())
	}
	return data, err
}

// tryReadDerivedObject is ReadDerivedObject for a caller that can do without the object. It returns
// an *unreadableError after maxIsolatedFailureCount isolated failures, or while key is being confirmed.
func (r *Reader) tryReadDerivedObject(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	if r.isUnreadableKey(key) {
		return nil, &unreadableError{key}
	}
	data, failureCount, err := r.readUntilFailureCount(ctx, key, byteRange, maxIsolatedFailureCount)
	if failureCount == maxIsolatedFailureCount {
		return nil, &unreadableError{key}
	}
	return data, err
}

// readUntilFailureCount counts the consecutive isolated failures: server errors after which the store served the first slot.
// Throttling resets the count only if maxCount is math.MaxInt, because that caller takes the count as proof of damage.
func (r *Reader) readUntilFailureCount(ctx context.Context, key string, byteRange objstore.Range, maxCount int) (data []byte, failureCount int, err error) {
	data, err = r.store.Get(objstore.WithRetryCondition(ctx, func(err error) bool {
		if MayReportDamage(err) {
			err = r.probeFirstSlot(ctx, key)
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

func (r *Reader) isUnreadableKey(key string) bool {
	_, isFound := r.unreadableKeys.Load(key)
	return isFound
}

// startDamageConfirmation skips checkpointKey for one retry period, and deletes it if unreadableKey stays unreadable that long.
func (r *Reader) startDamageConfirmation(checkpointKey, unreadableKey string) {
	if _, isStarted := r.unreadableKeys.LoadOrStore(checkpointKey, true); isStarted {
		return
	}
	r.client.startTask(func(ctx context.Context) {
		defer r.unreadableKeys.Delete(checkpointKey)
		if _, err := r.ReadDerivedObject(ctx, unreadableKey, objstore.Range{}); errors.Is(err, repostate.ErrDamaged) {
			r.discardDamagedCheckpoint(ctx, checkpointKey, err)
		}
	})
}

// probeFirstSlot makes one attempt. It reads slot 2 if failingKey is that of slot 1.
func (r *Reader) probeFirstSlot(ctx context.Context, failingKey string) error {
	key := keys.GetSlotKey(r.name, 1)
	if key == failingKey {
		key = keys.GetSlotKey(r.name, 2)
	}
	ctx = objstore.WithRetryCondition(ctx, func(error) bool { return false })
	_, err := r.store.Get(ctx, key, objstore.Range{Length: 1})
	return err
}
