package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// pathVersions holds the distinct trees, or the distinct blobs, that some commits have at one path.
type pathVersions struct {
	isTree bool
	// client holds the versions in the client's commits.
	client []object.ID
	// missing holds the other versions in the commits that the client lacks.
	missing []object.ID
	// isDeleted reports that one of those commits lacks the path.
	isDeleted bool
}

// pathWalk compares the trees of missing commits with those of the client's commits. Like git's
// pack.useSparse, it enters only the paths at which they differ, so its cost follows the change.
type pathWalk struct {
	objects *odb.View
	// isRelevant, unless nil, selects the client's objects that are visited even at an unchanged path.
	isRelevant func(id object.ID) bool
	// visit reports whether to enter path, if it is a directory. It receives each missing version once.
	visit func(path *pathVersions) bool

	isVisited idSet
	nextLevel []*pathVersions
}

// walkTrees visits the root and the paths below it breadth first.
func (p *pathWalk) walkTrees(ctx context.Context, clientTrees, missingTrees []object.ID) error {
	p.isVisited = idSet{}
	p.visitPath(&pathVersions{isTree: true, client: clientTrees, missing: missingTrees})
	for len(p.nextLevel) > 0 {
		level := p.nextLevel
		p.nextLevel = nil
		var trees []object.ID
		for _, directory := range level {
			trees = append(append(trees, directory.client...), directory.missing...)
		}
		if err := p.objects.Prefetch(ctx, trees); err != nil {
			return err
		}
		for _, directory := range level {
			if err := p.visitDirectory(ctx, directory); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pathWalk) visitPath(path *pathVersions) {
	isAtClient := idSet{}
	path.client = removeSeenIDs(path.client, isAtClient)
	path.missing = removeSeenIDs(slices.DeleteFunc(path.missing, func(id object.ID) bool { return isAtClient[id] }), p.isVisited)
	if p.visit(path) && path.isTree {
		p.nextLevel = append(p.nextLevel, path)
	}
}

func (p *pathWalk) visitDirectory(ctx context.Context, directory *pathVersions) error {
	var children childPaths
	var base object.ID
	if len(directory.client) > 0 {
		base = directory.client[0]
	}
	versions := directory.missing
	if directory.isDeleted {
		versions = append(slices.Clip(versions), object.ID{})
	}
	err := p.visitSuccessiveChanges(ctx, base, versions, func(oldEntry, newEntry object.TreeEntry) {
		if isStoredEntry(&newEntry) {
			child := children.getOrAddPath(&newEntry)
			child.missing = append(child.missing, newEntry.ID)
		} else if isStoredEntry(&oldEntry) {
			children.getOrAddPath(&oldEntry).isDeleted = true
		}
	})
	if err != nil {
		return err
	}
	err = p.visitSuccessiveChanges(ctx, object.ID{}, directory.client, func(_, entry object.TreeEntry) {
		if isStoredEntry(&entry) && (children.getPath(&entry) != nil || p.isRelevant != nil && p.isRelevant(entry.ID)) {
			child := children.getOrAddPath(&entry)
			child.client = append(child.client, entry.ID)
		}
	})
	for _, child := range children.ordered {
		p.visitPath(child)
	}
	return err
}

// visitSuccessiveChanges compares each of trees with the one before it, and the first with base. The zero ID is the empty tree.
func (p *pathWalk) visitSuccessiveChanges(ctx context.Context, base object.ID, trees []object.ID, visit func(oldEntry, newEntry object.TreeEntry)) error {
	differ := treeDiffer{objects: p.objects, isApproximate: true}
	previous, err := differ.readTree(ctx, base)
	for index := 0; err == nil && index < len(trees); index++ {
		var content []byte
		if content, err = differ.readTree(ctx, trees[index]); err != nil {
			break
		}
		err = object.VisitTreeDifferences(p.objects.GetFormat(), previous, content, func(oldEntry, newEntry object.TreeEntry) bool {
			visit(oldEntry, newEntry)
			return true
		})
		previous = content
	}
	return err
}

// isStoredEntry reports whether entry exists and is no submodule.
func isStoredEntry(entry *object.TreeEntry) bool {
	return !entry.ID.IsZero() && entry.Mode.GetType() != object.TypeCommit
}

// childPaths collects the paths in one directory. The zero value is empty.
type childPaths struct {
	ordered      []*pathVersions
	trees, blobs map[string]*pathVersions
}

func (c *childPaths) selectTable(entry *object.TreeEntry) map[string]*pathVersions {
	if entry.Mode.GetType() == object.TypeTree {
		return c.trees
	}
	return c.blobs
}

func (c *childPaths) getPath(entry *object.TreeEntry) *pathVersions {
	return c.selectTable(entry)[string(entry.Name)]
}

func (c *childPaths) getOrAddPath(entry *object.TreeEntry) *pathVersions {
	if c.trees == nil {
		c.trees, c.blobs = map[string]*pathVersions{}, map[string]*pathVersions{}
	}
	path := c.getPath(entry)
	if path == nil {
		path = &pathVersions{isTree: entry.Mode.GetType() == object.TypeTree}
		c.selectTable(entry)[string(entry.Name)], c.ordered = path, append(c.ordered, path)
	}
	return path
}
