package ingest

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// maxReplacedLevelCount bounds the levels of replaced trees that are read to avoid a walk.
const maxReplacedLevelCount = 32

// treeDepthCheck limits the nesting of the trees of a push.
type treeDepthCheck struct{ *pendingPush }

// checkTreeDepth proves that no received tree nests trees deeper than object.MaxTreeDepth.
// Every stored tree has passed this check, so a stored subtree is within the limit at any
// depth at which a stored tree holds it. The thin bases usually show that with no read.
// It requires checkClosure to have passed. See journal/git-limits.md.
func (c treeDepthCheck) checkTreeDepth(ctx context.Context) error {
	parents := c.graph.listExternalParents()
	for levelCount := 0; ; levelCount++ {
		analysis, err := c.graph.trees.analyzeDepths(ctx)
		if err != nil || len(analysis.unproven) == 0 {
			return err
		}
		replaced := analysis.replaced
		if len(replaced) == 0 {
			if replaced, err = c.listReferencedTrees(ctx, parents); err != nil {
				return err
			}
			parents = nil
		}
		if len(replaced) == 0 || levelCount == maxReplacedLevelCount {
			return c.walkStoredTrees(ctx, analysis.unproven)
		}
		err = c.visitStoredObjects(ctx, replaced, func(id object.ID, _ object.Type, content []byte) error {
			c.graph.trees.addStoredTree(id, content)
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// walkStoredTrees descends from rootsByDepth to the leaves, one level per batch of reads.
func (c treeDepthCheck) walkStoredTrees(ctx context.Context, rootsByDepth [][]object.ID) (err error) {
	var level []object.ID
	remainingVisits := c.options.Limits.MaxObjectCount
	for depth := 0; depth < len(rootsByDepth) || len(level) > 0; depth++ {
		if depth < len(rootsByDepth) {
			level = append(level, rootsByDepth[depth]...)
		}
		if depth > object.MaxTreeDepth {
			return newTreeDepthRejection(level[0])
		}
		remainingVisits -= int64(len(level))
		if remainingVisits < 0 {
			return newRejection("", "count of moved trees exceeds the limit of %d at tree %s", c.options.Limits.MaxObjectCount, level[0])
		}
		if level, err = c.listReferencedTrees(ctx, level); err != nil {
			return err
		}
	}
	return nil
}

// listReferencedTrees returns the distinct trees that the stored objects ids refer to.
func (c treeDepthCheck) listReferencedTrees(ctx context.Context, ids []object.ID) (trees []object.ID, err error) {
	isListed := map[object.ID]bool{}
	err = c.visitStoredObjects(ctx, ids, func(_ object.ID, objectType object.Type, content []byte) error {
		return object.VisitReferences(c.request.Format, objectType, content, func(id object.ID, expectedType object.Type) error {
			if expectedType == object.TypeTree && !isListed[id] {
				isListed[id], trees = true, append(trees, id)
			}
			return nil
		})
	})
	return trees, err
}

// visitStoredObjects calls visit at least once for the commits and trees among ids that the repository has.
func (c treeDepthCheck) visitStoredObjects(ctx context.Context, ids []object.ID, visit baseConsumer) error {
	if len(ids) == 0 {
		return nil
	}
	infos, err := c.basis.objects.Lookup(ctx, ids)
	if err != nil {
		return err
	}
	for _, objectType := range []object.Type{object.TypeCommit, object.TypeTree} {
		var selected []object.ID
		for index, info := range infos {
			if info.Type == objectType {
				selected = append(selected, ids[index])
			}
		}
		err := c.basis.objects.VisitObjects(ctx, selected, objectType, func(index int, content []byte) error { return visit(selected[index], objectType, content) })
		if err != nil {
			return err
		}
	}
	return nil
}

func newTreeDepthRejection(id object.ID) error {
	return newRejection("", "depth of tree %s exceeds git's limit of %d nested directories", id, object.MaxTreeDepth)
}
