package clonepack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// Scope is a kind of clone. Each has its own packs. The zero value is a full clone.
type Scope struct {
	// IsShallow makes a pack hold the tree of one commit, and no commit.
	IsShallow  bool
	OmitsBlobs bool
}

// getName returns the keys.CloneFile.Scope of s.
func (s Scope) getName() string {
	return map[Scope]string{{true, false}: "tree", {true, true}: "bloblesstree", {false, true}: "blobless"}[s]
}

// FindObjects returns what a pack of tips holds. With OmitsBlobs, the set may have blobs too. Call it inside odb.View.Retry.
func (s Scope) FindObjects(ctx context.Context, objects *odb.View, tips []object.ID) (*reach.Set, error) {
	if !s.IsShallow || len(tips) == 0 {
		history := reach.NewSet(objects)
		return history, history.AddHistory(ctx, tips)
	}
	chains, err := objects.ReadCommits(ctx, tips[:1], 0)
	if err != nil {
		return nil, err
	}
	return reach.NewCheckoutSet(ctx, objects, chains[0][0].Tree, s.OmitsBlobs)
}

// removeOmittedObjects returns the inflated size of the members that remain.
func (s Scope) removeOmittedObjects(ctx context.Context, objects *reach.Set) (size int64, _ error) {
	err := objects.Filter(ctx, func(info odb.Info) bool {
		isKept := !s.OmitsBlobs || info.Type != object.TypeBlob
		if isKept {
			size += info.Size
		}
		return isKept
	})
	return size, err
}

func (c Clone) openObjects() *odb.View {
	if c.IsShallow {
		return c.Repository.OpenHeadObjects(c.State)
	}
	return c.Repository.OpenObjects(c.State)
}

// listComparedCommits returns the commits that stand for the clone. For a shallow one that is the default branch, if it asks for that.
func (c Clone) listComparedCommits() []object.ID {
	if head := c.State.GetHeadID(); c.IsShallow && slices.Contains(c.Commits, head) {
		return []object.ID{head}
	}
	return c.Commits
}

// reachesSize reports whether the repository and, for a shallow clone, the inflated tree have at least minSize bytes.
func (c Clone) reachesSize(ctx context.Context, minSize int64) (bool, error) {
	size, objects := c.getRepositorySize(), c.openObjects()
	if size < minSize || !c.IsShallow {
		return size >= minSize, nil
	}
	err := objects.Retry(ctx, func() error {
		requested, err := c.FindObjects(ctx, objects, c.listComparedCommits())
		if err == nil {
			size, err = c.removeOmittedObjects(ctx, requested)
		}
		return err
	})
	return err == nil && size >= minSize, err
}

// acceptsPackOf reports whether the clone may get the pack of tips, which was made from the state at slot, and whether that
// holds at least half of the clone. This is the only access check that a pack needs: it excludes those of rewritten history
// and of the name's former repository. A history must be part of the clone's, and a tree part of the default branch's history.
func (c Clone) acceptsPackOf(ctx context.Context, tips []object.ID, slot uint64) (isAccepted bool, err error) {
	if c.IsShallow && slot < max(c.State.HeadHistory.RewindSlot, c.State.ValidationFloor) {
		return false, nil
	}
	objects := c.openObjects()
	err = objects.Retry(ctx, func() error {
		requested, err := c.FindObjects(ctx, objects, c.listComparedCommits())
		if err != nil {
			return err
		}
		if hasTips, err := c.hasTips(ctx, objects, requested, tips); !hasTips {
			return err
		}
		offered, err := c.FindObjects(ctx, objects, tips)
		isAccepted = err == nil && 2*offered.Intersect(requested).Len() >= max(requested.Len(), offered.Len(), 1)
		return err
	})
	return isAccepted, err
}

func (c Clone) hasTips(ctx context.Context, objects *odb.View, requested *reach.Set, tips []object.ID) (bool, error) {
	if c.IsShallow {
		infos, err := objects.Lookup(ctx, tips)
		return err == nil && !slices.ContainsFunc(infos, odb.Info.IsAbsent), err
	}
	isRequested, err := requested.ContainsEach(ctx, tips)
	return err == nil && !slices.Contains(isRequested, false), err
}
