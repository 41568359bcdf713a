package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/gitmodules"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// minInflationCost is the size that rebuilding even a tiny delta counts as.
const minInflationCost = 64 << 10

// gitmodulesCheck validates the .gitmodules files of a push.
type gitmodulesCheck struct{ *pendingPush }

// checkGitmodules validates each blob that a received tree names .gitmodules.
// It requires checkClosure to have passed.
func (c gitmodulesCheck) checkGitmodules(ctx context.Context) error {
	ids := slices.Collect(maps.Keys(c.graph.gitmodules))
	received := selectEntries(c.received.getEntries(), ids)
	inherited := &inheritedGitmodules{pendingPush: c.pendingPush}
	if err := c.checkReceivedGitmodules(ctx, inherited, received); err != nil {
		return err
	}
	isReceived := make(map[object.ID]bool, len(received))
	for _, entry := range received {
		isReceived[entry.ID] = true
	}
	if err := c.checkStoredGitmodules(ctx, inherited, slices.DeleteFunc(ids, func(id object.ID) bool { return isReceived[id] })); err != nil {
		return err
	}
	return inherited.checkNewCommits(ctx)
}

func (c gitmodulesCheck) checkReceivedGitmodules(ctx context.Context, inherited *inheritedGitmodules, entries []pack.Entry) error {
	budget := c.options.Limits.MaxInflatedSize
	for _, entry := range entries {
		chain := c.received.listDeltaChain(entry)
		for _, link := range chain {
			if link.Size > gitmodules.MaxSize {
				return newGitmodulesSizeRejection(entry.ID)
			}
			budget -= max(link.Size, minInflationCost)
		}
		if budget < 0 {
			return &PackError{&pack.LimitError{Name: pack.LimitInflatedSize, Limit: c.options.Limits.MaxInflatedSize}}
		}
		content, err := c.received.readDeltaChain(chain)
		if err := cmp.Or(err, ctx.Err(), inherited.admitIfInherited(ctx, entry.ID, validateGitmodules(entry.ID, content))); err != nil {
			return err
		}
	}
	return nil
}

func (c gitmodulesCheck) checkStoredGitmodules(ctx context.Context, inherited *inheritedGitmodules, ids []object.ID) error {
	if len(ids) == 0 {
		return nil
	}
	infos, err := c.basis.objects.Lookup(ctx, ids)
	if err != nil {
		return err
	}
	for index, id := range ids {
		if err := inherited.admitIfInherited(ctx, id, c.checkStoredGitmodulesBlob(ctx, id, infos[index].Size)); err != nil {
			return err
		}
	}
	return nil
}

func (c gitmodulesCheck) checkStoredGitmodulesBlob(ctx context.Context, id object.ID, size int64) error {
	if size > gitmodules.MaxSize {
		return newGitmodulesSizeRejection(id)
	}
	_, content, err := c.basis.objects.ReadObject(ctx, id)
	return cmp.Or(err, validateGitmodules(id, content))
}

func validateGitmodules(id object.ID, content []byte) error {
	if err := gitmodules.Validate(content); err != nil {
		return newRejection("", ".gitmodules blob %s: %v; remove it from every pushed commit", id, err)
	}
	return nil
}

func newGitmodulesSizeRejection(id object.ID) error {
	return newRejection("", ".gitmodules blob %s or its delta base exceeds the limit of %d bytes", id, gitmodules.MaxSize)
}
