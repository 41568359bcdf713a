package objstore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// conditionCheckKey is an empty object that every process tries to create again. It is never deleted.
	conditionCheckKey = probeDirectory + "put-if-absent"
	// maxConditionCheckAge is the age of the last check up to which a Create is sent at once. The next check starts at half of it.
	maxConditionCheckAge = time.Second
	// backgroundCheckInterval applies instead with Profile.MayOverwrite. The writer then reads before and after a Create, which must not wait.
	backgroundCheckInterval = 10 * time.Second
	// After maxKeyAttemptCount failed attempts for conditionCheckKey, races on new keys replace it for keyAvoidancePeriod.
	maxKeyAttemptCount = 3
	keyAvoidancePeriod = time.Minute
)

type conditionCheckMark struct{}

// WithConditionCheck returns a context in which a Create follows a recent check that the store still enforces put-if-absent, if its
// profile has MayIgnoreConditions. A Put in that context starts the check for a later Create. See journal/bugs/store-stops-enforcing-conditions.md.
func WithConditionCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, conditionCheckMark{}, true)
}

// conditionChecker sends one check at a time for a Guard.
type conditionChecker struct {
	// store hedges its requests, and racedStore does not.
	store, racedStore Store
	// onOverwrite runs before the end of a check in which the store has replaced a key.
	onOverwrite func()

	// keyFailedAt belongs to the check in flight.
	keyFailedAt time.Time

	mutex     sync.Mutex
	checkedAt time.Time
	// pending is nil unless a check is in flight.
	pending *conditionCheck
}

type conditionCheck struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// prepareRequest precedes each attempt of a request of kind. It fails only if the store is unavailable.
func (c *conditionChecker) prepareRequest(ctx context.Context, kind Kind) error {
	profile := c.store.GetProfile()
	switch {
	case ctx.Value(conditionCheckMark{}) == nil || !profile.MayIgnoreConditions:
	case kind == KindCreate && profile.MayOverwrite:
		c.startCheckIfDue(backgroundCheckInterval)
	case kind == KindPut && !profile.MayOverwrite:
		c.startCheckIfDue(maxConditionCheckAge / 2)
	case kind == KindCreate:
		if check, age := c.startCheckIfDue(maxConditionCheckAge / 2); age > maxConditionCheckAge {
			select {
			case <-check.done:
				return check.err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// startCheckIfDue returns the check in flight, which is not nil if the age of the last one exceeds interval.
func (c *conditionChecker) startCheckIfDue(interval time.Duration) (_ *conditionCheck, age time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if age = time.Since(c.checkedAt); age > interval && c.pending == nil {
		c.pending = &conditionCheck{done: make(chan struct{})}
		go c.runCheck(c.pending)
	}
	return c.pending, age
}

// runCheck outlives the request that caused it. The retry period bounds it.
func (c *conditionChecker) runCheck(check *conditionCheck) {
	defer close(check.done)
	err := ErrTransient
	if time.Since(c.keyFailedAt) > keyAvoidancePeriod {
		err = c.checkSharedKey()
	}
	if errors.Is(err, ErrTransient) { // A fault of that one key must not stop every writer.
		var keys []string
		keys, err = raceNewKeys(context.Background(), c.racedStore, 1)
		go func() { _ = c.racedStore.Delete(context.Background(), keys...) }() // After a failure, a later Probe deletes them.
	}
	if errors.Is(err, ErrUnsuitable) {
		c.onOverwrite()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = nil
	if errors.Is(err, ErrUnavailable) {
		check.err = err
	} else { // A command without permission for the key goes on unchecked.
		c.checkedAt = time.Now()
	}
}

// checkSharedKey returns ErrUnsuitable if the store replaces conditionCheckKey, and ErrTransient if it fails the writes of that key.
func (c *conditionChecker) checkSharedKey() error {
	attemptCount := 0
	ctx := WithRetryCondition(context.Background(), func(error) bool {
		attemptCount++
		return attemptCount < maxKeyAttemptCount
	})
	err := c.store.Create(ctx, conditionCheckKey, nil)
	if err == nil { // The key may have been absent.
		err = cmp.Or(c.store.Create(ctx, conditionCheckKey, nil), ErrUnsuitable)
	}
	if errors.Is(err, ErrTransient) || errors.Is(err, ErrUnavailable) {
		c.keyFailedAt = time.Now()
		return ErrTransient
	}
	return err
}
