package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
)

// ErrCorrupt reports that the store fails every read of one object while it serves others.
var ErrCorrupt = errors.New("the store fails every read of the object")

// minIsolatedFailureCount attempts take about a second of backoff.
const minIsolatedFailureCount = 7

// MayReportCorruption reports whether err, the failure of one attempt of a Get, may be the store's
// answer for a corrupt object. MinIO truncates the body if it has already sent the header.
func (p Profile) MayReportCorruption(err error) bool {
	return p.MayFailCorruptReads && (errors.Is(err, ErrServerFailure) || errors.Is(err, io.ErrUnexpectedEOF))
}

// CorruptionCheck distinguishes a corrupt object from an outage. It counts
// isolated failures: server errors directly after which the store serves ControlKey.
type CorruptionCheck struct {
	Store Store
	// ControlKey must exist. If it is empty, the store must instead report an unused key as absent.
	ControlKey string
}

// Get is Store.Get, and returns ErrCorrupt if the retry period ends with isolated failures.
// That justifies the deletion of an object that can be rebuilt.
func (c CorruptionCheck) Get(ctx context.Context, key string, byteRange Range) ([]byte, error) {
	failureCount := 0
	data, err := c.Store.Get(WithRetryCondition(ctx, func(err error) bool {
		if failureCount++; c.findOutage(ctx, err) != nil {
			failureCount = 0
		}
		return true
	}), key, byteRange)
	if failureCount >= minIsolatedFailureCount && errors.Is(err, ErrUnavailable) {
		return nil, fmt.Errorf("%w: %s", ErrCorrupt, err.Error())
	}
	return data, err
}

// TryGet is Get for a caller that can do without the object. It returns ErrCorrupt
// after about a second, which justifies skipping the object, but not deleting it.
func (c CorruptionCheck) TryGet(ctx context.Context, key string, byteRange Range) ([]byte, error) {
	failureCount := 0
	data, err := c.Store.Get(WithRetryCondition(ctx, func(err error) bool {
		if err := c.findOutage(ctx, err); err == nil {
			failureCount++
		} else if !errors.Is(err, ErrThrottled) {
			failureCount = 0
		}
		return failureCount < minIsolatedFailureCount
	}), key, byteRange)
	if failureCount == minIsolatedFailureCount {
		return nil, fmt.Errorf("%w: %s", ErrCorrupt, key)
	}
	return data, err
}

// findOutage returns nil if attemptErr is an isolated failure, and otherwise the error that shows an outage.
func (c CorruptionCheck) findOutage(ctx context.Context, attemptErr error) error {
	if !c.Store.GetProfile().MayReportCorruption(attemptErr) {
		return attemptErr
	}
	singleAttempt := WithRetryCondition(ctx, func(error) bool { return false })
	_, err := c.Store.Get(singleAttempt, cmp.Or(c.ControlKey, absentKey), Range{Length: 1})
	if c.ControlKey == "" && errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
