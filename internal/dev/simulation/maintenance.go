package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (c *client) collectRepository(ctx context.Context) {
	policy := c.scenario.getPolicy()
	policy.Exhaustive = c.random.IntN(3) == 0
	c.collectWithPolicy(ctx, policy)
}

func (c *client) collectWithPolicy(ctx context.Context, policy maintenance.Policy) {
	request := c.sendRequest(ctx, fmt.Sprintf("collect %+v", policy), func(ctx context.Context, server *instance) error {
		_, err := server.Maintainer.Collect(ctx, c.repository, policy, maintenance.Observer{})
		return err
	})
	// An exhaustive collection reports that concurrent operations kept it from finishing.
	isSuperseded := request.err != nil && strings.Contains(request.err.Error(), "superseded") && len(request.versions) > 1
	if !isSuperseded && (!errors.Is(request.err, maintenance.ErrNotFound) || request.versions[0].status != repostate.Absent) {
		c.checkError(request, checkErrorHasCause)
	}
}

// collectDuringRenames renames the repository and renames it back before the collection stores
// its first pack. The inputs of that merge are then inherited. Random pauses seldom span both renames.
func (c *client) collectDuringRenames(ctx context.Context) {
	source, target := c.repository, c.drawTarget()
	var hasRun atomic.Bool
	hook := func(call objstore.Request) {
		if isPackWrite(call) && !hasRun.Swap(true) {
			c.newClient(source).sendRename(ctx, target)
			c.newClient(target).sendRename(ctx, source)
		}
	}
	c.collectRepository(withRequestHook(ctx, hook))
}

// compactDuringPruning stores a merged pack after a pruning has condemned its inputs, and before it retires them.
func (c *client) compactDuringPruning(ctx context.Context) {
	var isStarted atomic.Bool
	pruning, resumeMerge := context.WithCancel(ctx)
	defer resumeMerge()
	delayRetirement := func(call objstore.Request) {
		isUpload := call.Kind == objstore.KindPut && strings.HasPrefix(call.Key, keys.UploadsRoot)
		if isUpload && slices.Contains(slices.Collect(maps.Values(c.getLatest().packs)), true) && pruning.Err() == nil {
			resumeMerge()
			ctxtime.Sleep(ctx, time.Second)
		}
	}
	c.compactRepository(withRequestHook(ctx, func(call objstore.Request) {
		if isPackWrite(call) && !isStarted.Swap(true) {
			c.startOperation(ctx, c.repository, func(pruner *client, ctx context.Context) {
				defer resumeMerge()
				policy := c.scenario.getPolicy()
				policy.Exhaustive = true
				pruner.collectWithPolicy(withRequestHook(ctx, delayRetirement), policy)
			})
			ctxtime.Sleep(pruning, completionTimeout/2) // If the pack is that of a split, the pruning may wait for its memory.
		}
	}))
}

func isPackWrite(call objstore.Request) bool {
	return call.Kind == objstore.KindPut && strings.HasPrefix(call.Key, keys.PacksRoot)
}

func (c *client) sweepBucket(ctx context.Context) {
	if c.random.IntN(3) == 0 {
		c.collectActive(ctx, c.scenario.getPolicy())
		return
	}
	c.checkError(c.sendRequest(ctx, "sweep", func(ctx context.Context, server *instance) error {
		return server.Maintainer.Sweep(ctx, c.scenario.getPolicy(), time.Second)
	}), checkErrorHasCause)
}

func (c *client) collectActive(ctx context.Context, policy maintenance.Policy) {
	c.checkError(c.sendRequest(ctx, "collect active repositories", func(ctx context.Context, server *instance) error {
		_, err := server.Maintainer.CollectActive(ctx, policy, maintenance.Observer{OnReport: func(report maintenance.Report, err error) {
			c.checkError(exchange{description: c.actor + ": collection of " + string(report.Repository), err: err, isLost: ctx.Err() != nil || server.ctx.Err() != nil}, checkErrorHasCause)
		}})
		return err
	}), checkErrorHasCause)
}

func (c *client) compactRepository(ctx context.Context) {
	c.checkError(c.sendRequest(ctx, "compact", func(ctx context.Context, server *instance) error {
		return server.Maintainer.Compact(ctx, c.repository)
	}), checkErrorHasCause)
}
