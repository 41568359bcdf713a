package simulation

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// The operations in this file give up on a request, repeat it, and then undo it.
// That restores the values on which the first attempt, which may still be pending, relied.

func (c *client) repeatAndUndo(ctx context.Context, send, undo func(*client, context.Context)) {
	if c.random.IntN(3) == 0 {
		c.stallAndUndo(ctx, send, undo)
		return
	}
	if c.scenario.maxClockSkew < time.Minute && c.random.IntN(2) == 0 { // More skew would expire keys.
		c.sendCopiesAndUndo(ctx, send, undo)
		return
	}
	c.startOperation(ctx, c.repository, send)
	if ctxtime.Sleep(ctx, drawLogUniform(c.random, 100*time.Millisecond, 10*time.Second)) {
		send(c.newClient(c.repository), ctx)
		undo(c, ctx)
	}
}

func (c *client) pushAndRollBack(ctx context.Context) {
	push, rollBack := c.planPushAndRollback()
	c.repeatAndUndo(ctx, push, rollBack)
}

// deleteAndRestoreBranch repeats and undoes the deletion or the rewind of a branch.
func (c *client) deleteAndRestoreBranch(ctx context.Context) {
	push, rollBack := c.planPushAndRollback()
	push(c.newClient(c.repository), ctx)
	c.repeatAndUndo(ctx, rollBack, push)
}

func (c *client) uploadAndDeleteRepository(ctx context.Context) {
	content := "large object of " + c.actor
	c.stallAndUndo(ctx, func(c *client, ctx context.Context) { c.sendLFSObject(ctx, content) }, (*client).deleteRepository)
}

func (c *client) planPushAndRollback() (push, rollBack func(*client, context.Context)) {
	refs := c.getLatest().refs
	name := drawElement(c.random, "refs/heads/"+c.actor, branchNames[1])
	old := c.objects.findObject(refs[name])
	tip := c.newPushPlan(refs).buildCommit(old)
	pushedRefs := copyMap(refs)
	pushedRefs[name] = tip.getID()
	newPush := func(refs refMap, value *gitObject) func(*client, context.Context) {
		return func(c *client, ctx context.Context) {
			plan := c.newPushPlan(refs)
			plan.addUpdate(name, value)
			c.sendPush(ctx, plan)
		}
	}
	return newPush(refs, tip), newPush(pushedRefs, old)
}

func (c *client) deleteAndReuseName(ctx context.Context) {
	c.repeatAndUndo(ctx, (*client).deleteRepository, (*client).pushToOwnBranch)
}

func (c *client) protectAndUnprotect(ctx context.Context) {
	names := []string{defaultBranch}
	c.repeatAndUndo(ctx,
		func(c *client, ctx context.Context) { c.configureRepository(ctx, repoadmin.Changes{Protect: names}) },
		func(c *client, ctx context.Context) { c.configureRepository(ctx, repoadmin.Changes{Unprotect: names}) })
}

func (c *client) renameAndRenameBack(ctx context.Context) {
	source, target := c.repository, c.drawTarget()
	c.repeatAndUndo(ctx,
		func(c *client, ctx context.Context) { c.sendRename(ctx, target) },
		func(c *client, ctx context.Context) { c.newClient(target).sendRename(ctx, source) })
}
