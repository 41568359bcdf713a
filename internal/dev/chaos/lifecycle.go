package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"
)

const maxChangesPerRepository = 24

// runLifecycles takes one repository after another through pushes, Git LFS uploads, settings,
// renames, deletions and restores, and verifies it after each change. Names, settings and
// ref values recur, so an abandoned attempt that is applied later contradicts the model.
func (c *client) runLifecycles(ctx context.Context, stop <-chan struct{}) {
	for isRunning(ctx, stop) {
		name := c.generateName("lifecycle")
		model, next := &repositoryModel{namePrefix: name, name: name}, change{}
		for range maxChangesPerRepository {
			if next.prepareUndo != nil && c.stall != nil && c.isDrawn(70) {
				next = next.prepareUndo(model)
				next.prepareUndo = nil
			} else {
				next = c.pickChange(model)
			}
			c.applyChange(ctx, model, next)
			c.advanceStall(ctx)
			if !c.verifyModel(ctx, model) || !isRunning(ctx, stop) {
				break
			}
		}
		c.endStall(ctx)
		c.mutex.Lock()
		c.finalModels = append(c.finalModels, model)
		c.mutex.Unlock()
	}
}

func (c *client) generateName(prefix string) string {
	return c.options.Namespace + "/" + prefix + "-" + strings.ToLower(rand.Text())
}

// applyChange repeats next until it has an answer. It stalls or abandons some first attempts at a random step.
func (c *client) applyChange(ctx context.Context, model *repositoryModel, next change) {
	c.lifecycleRepository.Store(new(model.name))
	// The writer of the last slot does not look for other uploads. So an abandoned
	// one stays undecided while the changes go to one instance, and until they move on.
	if c.isDrawn(25) {
		c.lastChangeURL = ""
	}
	isInterrupted := c.canStall() || c.isDrawn(40)
	if !isInterrupted {
		c.preferredURL = c.lastChangeURL
	}
	attemptCount, startedAt := 0, time.Time{}
	c.recordUntilAnswered(ctx, next.kind, model.name, func(ctx context.Context, url string) error {
		attemptCount, startedAt = attemptCount+1, time.Now()
		if attemptCount == 1 && isInterrupted {
			c.preferredURL = c.lastChangeURL
			return c.sendInterrupted(ctx, url, model, next)
		}
		c.lastChangeURL = url
		err := next.send(ctx, url)
		if attemptCount > 1 && (hasStatus(err, next.repeatedStatus) || errors.Is(err, errPushRejected)) {
			return nil // verifyModel requires that an earlier attempt applied.
		}
		return err
	})
	c.changeDurations[next.kind] = time.Since(startedAt)
	next.updateModel()
}

// sendInterrupted stalls the attempt if it can, and otherwise abandons it at a random time.
func (c *client) sendInterrupted(ctx context.Context, url string, model *repositoryModel, next change) error {
	if !c.canStall() {
		return c.sendAndAbandon(ctx, c.changeDurations[next.kind], func(ctx context.Context) error { return next.send(ctx, url) })
	}
	err := c.sendStalled(ctx, url, model, next)
	if errors.Is(err, errStalled) && next.checkEffect != nil && c.isDrawn(70) && next.checkEffect(ctx, c.options.URLs[c.pickInstance()]) == nil {
		c.stall.unfinished = &next
		return nil
	}
	return err
}

// sendAndAbandon cancels send after a random time up to maxDelay, and marks the resulting error with errAbandoned.
func (c *client) sendAndAbandon(ctx context.Context, maxDelay time.Duration, send func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(time.Duration(c.random.Float64()*float64(maxDelay)), cancel).Stop()
	err := send(ctx)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", errAbandoned, err)
	}
	return err
}
