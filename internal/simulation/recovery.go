package simulation

import (
	"context"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repostate"
	"github.com/veltrane/packlog/internal/verify"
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

// collectAll requires collection to delete every pack that is neither live nor pinned.
func (s *simulation) collectAll(ctx context.Context) {
	s.restartInstances()
	s.runLocked(func() { s.model.retentionEnd = time.Time{} })
	var garbageKey string
	for range maxCollectionRounds {
		s.runOnEachRepository(ctx, func(c *client, ctx context.Context) { c.collectWithPolicy(ctx, maintenance.Policy{Exhaustive: true}) })
		if s.runLocked(func() { garbageKey = s.model.findGarbage() }); garbageKey == "" {
			return
		}
	}
	s.recorder.reportViolation(checkGarbage, "%s is unused, but is stored after %d rounds of collection", garbageKey, maxCollectionRounds)
}

// findGarbage returns the least key of a pack that nothing needs, or "".
func (m *model) findGarbage() (garbageKey string) {
	for key := range m.isStored {
		if strings.HasSuffix(key, ".pack") && !m.isNeeded(key) && (garbageKey == "" || key < garbageKey) {
			garbageKey = key
		}
	}
	return garbageKey
}

func (m *model) isNeeded(key string) bool {
	for _, log := range m.logs {
		if log.getLatest().usesKey(key) {
			return true
		}
	}
	return false
}

// verifyAll verifies and clones each repository on instances with empty caches.
func (s *simulation) verifyAll(ctx context.Context) {
	s.restartInstances()
	s.runOnEachRepository(ctx, func(c *client, ctx context.Context) {
		if c.getLatest().status == repostate.Absent {
			return
		}
		c.checkError(c.sendRequest(ctx, "verify", func(ctx context.Context, server *instance) error {
			report, err := verify.Check(ctx, c.repository, verify.Options{Store: server.store, Logs: server.logs, Objects: server.objects})
			if len(report.Problems) > 0 {
				s.recorder.reportViolation(checkVerify, "%s: %+v", c.repository, report.Problems)
			}
			return err
		}), checkVerify)
		c.fetchInto(ctx, nil)
	})
}

func (s *simulation) restartInstances() {
	s.runLocked(func() {
		for _, running := range s.instances {
			running.crashLocked()
		}
	})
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
