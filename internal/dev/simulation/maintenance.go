package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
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
		if call.Kind == objstore.KindPut && strings.HasPrefix(call.Key, keys.PacksRoot) && !hasRun.Swap(true) {
			c.newClient(source).sendRename(ctx, target)
			c.newClient(target).sendRename(ctx, source)
		}
	}
	c.collectRepository(withRequestHook(ctx, hook))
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
