package simulation

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The phases in this file run after the last fault, so that no request may fail.

// maxCollectionRounds bounds the rounds that free a chain of forks, one link in each.
const maxCollectionRounds = 8

// pushToOwnBranches sends a burst of pushes to the instances that the faults have left.
func (s *simulation) pushToOwnBranches(ctx context.Context) {
	for range 3 {
		s.startOperation(ctx, repositoryNames[0], (*client).pushToOwnBranch)
	}
}

// finishRenames requires one more call to finish or cancel each interrupted rename.
func (s *simulation) finishRenames(ctx context.Context) {
	s.runOnEachRepository(ctx, func(c *client, ctx context.Context) {
		if c.getLatest().status != repostate.Frozen {
			return
		}
		if c.renameRepository(ctx); c.getLatest().status == repostate.Frozen {
			s.recorder.reportViolation(checkProgress, "%s is still frozen after its rename was resumed", c.repository)
		}
	})
}

// sweepAll requires a sweep, which knows no repository by name, to delete
// every upload that is neither live nor pinned.
func (s *simulation) sweepAll(ctx context.Context) {
	s.runLocked(func() { s.model.retentionEnd, s.model.retention = time.Time{}, 0 })
	s.requireCollection(keys.UploadsRoot, (*logModel).protectsKey, func() {
		s.startOperation(ctx, repositoryNames[0], func(c *client, ctx context.Context) { c.collectActive(ctx, maintenance.Policy{}) })
		s.waitForTasks(ctx)
	})
}

// collectAll requires the collection of each repository to release the pins
// that nothing needs, and to delete every pack that is not live.
func (s *simulation) collectAll(ctx context.Context) {
	isLive := func(log *logModel, key string) bool { return log.getLatest().usesKey(key) }
	s.requireCollection("", isLive, func() {
		s.runOnEachRepository(ctx, func(c *client, ctx context.Context) { c.collectWithPolicy(ctx, maintenance.Policy{Exhaustive: true}) })
	})
}

// requireCollection repeats collect until some repository needs each pack under prefix.
func (s *simulation) requireCollection(prefix string, needsKey func(*logModel, string) bool, collect func()) {
	var garbageKeys []string
	for range maxCollectionRounds {
		collect()
		s.runLocked(func() {
			garbageKeys = slices.DeleteFunc(slices.Sorted(maps.Keys(s.model.isStored)), func(key string) bool {
				return !strings.HasPrefix(key, prefix) || !strings.HasSuffix(key, ".pack") ||
					slices.ContainsFunc(repositoryNames, func(name reponame.Name) bool {
						return needsKey(s.model.logs[name], key) || s.model.logs[name].protectsRefFile(key)
					})
			})
		})
		if len(garbageKeys) == 0 {
			return
		}
	}
	s.recorder.reportViolation(checkGarbage, "%v are unused, but are stored after %d rounds of collection", garbageKeys, maxCollectionRounds)
}

// verifyAll verifies and clones each repository on instances with empty caches.
func (s *simulation) verifyAll(ctx context.Context) {
	s.crashInstances()
	s.runOnEachRepository(ctx, func(c *client, ctx context.Context) {
		if c.getLatest().status == repostate.Absent {
			return
		}
		c.verifyRepository(ctx)
		c.fetchInto(ctx, nil)
	})
}

func (s *simulation) crashInstances() {
	s.runLocked(func() {
		for _, running := range s.instances {
			running.crashLocked()
		}
	})
}

func (c *client) verifyRepository(ctx context.Context) {
	c.checkError(c.sendRequest(ctx, "verify", func(ctx context.Context, server *instance) error {
		report, err := verify.Check(ctx, c.repository, verify.Options{Store: server.Store, Logs: server.Logs, Objects: server.Objects})
		if len(report.Problems) > 0 {
			c.recorder.reportViolation(checkVerify, "%s: %+v", c.repository, report.Problems)
		}
		return err
	}), checkVerify)
}

// runOnEachRepository runs an operation on one repository at a time.
func (s *simulation) runOnEachRepository(ctx context.Context, run func(*client, context.Context)) {
	for _, name := range repositoryNames {
		if ctx.Err() == nil {
			s.startOperation(ctx, name, run)
			s.waitForTasks(ctx)
		}
	}
}
