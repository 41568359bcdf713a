package pathindex

import (
	"cmp"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// MaxPathsPerCommit is the most changed paths, directories included, of an indexed commit.
const MaxPathsPerCommit = 16 << 10

// errNotIndexable reports a commit with too many changes or bytes of trees, or with an absent or malformed tree.
var errNotIndexable = errors.New("the commit cannot be indexed")

// changedPath is a path that differs from the first parent's.
type changedPath struct {
	key                pathKey
	equalsSecondParent bool
}

// changedDirectory holds the trees at one path. The zero ID stands for the empty tree.
type changedDirectory struct {
	key                            pathKey
	own, firstParent, secondParent object.ID
}

// comparison lists the changed paths of one commit. After each round of a batch it resumes at the deferred directories.
type comparison struct {
	reader  *packreader.Reader
	isMerge bool
	pending []changedDirectory
	changes []changedPath
	// readBytes is the size of the trees that the comparison has read. It is also subtracted from remainingGroupBytes.
	readBytes           int64
	remainingGroupBytes *int64
}

func (c *comparison) comparePending(access *blockcache.Access) error {
	return blockcache.DrainQueue(access, &c.pending, c.compareDirectory)
}

func (c *comparison) compareDirectory(access *blockcache.Access, directory changedDirectory) error {
	own, ownErr := c.readTree(access, directory.own)
	first, firstErr := c.readTree(access, directory.firstParent)
	second, secondErr := own, ownErr
	if c.isMerge && directory.secondParent != directory.own {
		second, secondErr = c.readTree(access, directory.secondParent)
	}
	if err := cmp.Or(ownErr, firstErr, secondErr); err != nil {
		return err
	}
	access.MarkProgress()
	// secondSubtrees has the names that differ from the second parent's, with its subtree or the zero ID.
	format, secondSubtrees := c.reader.Packs.Format, map[string]object.ID{}
	secondErr = object.VisitTreeDifferences(format, second, own, func(oldEntry, newEntry object.TreeEntry) bool {
		name := string(getName(&oldEntry, &newEntry))
		secondSubtrees[name] = cmp.Or(secondSubtrees[name], getSubtree(&oldEntry))
		return true
	})
	firstErr = object.VisitTreeDifferences(format, first, own, func(oldEntry, newEntry object.TreeEntry) bool {
		name := getName(&oldEntry, &newEntry)
		child := changedDirectory{key: directory.key.getChildKey(name), own: getSubtree(&newEntry), firstParent: getSubtree(&oldEntry)}
		var differsFromSecond bool
		if child.secondParent, differsFromSecond = secondSubtrees[string(name)]; !differsFromSecond {
			child.secondParent = child.own
		}
		if child.own != child.firstParent {
			c.pending = append(c.pending, child)
		}
		c.changes = append(c.changes, changedPath{key: child.key, equalsSecondParent: c.isMerge && !differsFromSecond})
		return len(c.changes) <= MaxPathsPerCommit
	})
	if firstErr != nil || secondErr != nil || len(c.changes) > MaxPathsPerCommit {
		return errNotIndexable
	}
	return nil
}

func getName(oldEntry, newEntry *object.TreeEntry) []byte {
	if newEntry.Name != nil {
		return newEntry.Name
	}
	return oldEntry.Name
}

// getSubtree returns the zero ID unless entry is a directory.
func getSubtree(entry *object.TreeEntry) (id object.ID) {
	if entry.Mode.GetType() == object.TypeTree {
		return entry.ID
	}
	return id
}

func (c *comparison) readTree(access *blockcache.Access, id object.ID) ([]byte, error) {
	if id.IsZero() {
		return nil, nil
	}
	var row storedpack.Row
	at, err := c.reader.Locator.Locate(access, &id, &row)
	if err != nil || at == packlist.NoLocation || row.Type != object.TypeTree {
		return nil, cmp.Or(err, errNotIndexable)
	}
	if *c.remainingGroupBytes < 0 {
		return nil, errNotIndexable
	}
	content, err := c.reader.Contents.Read(access, at)
	if err != nil {
		return nil, err
	}
	c.readBytes += row.Size
	*c.remainingGroupBytes -= row.Size
	if content, err = object.NormalizeTree(c.reader.Packs.Format, content); err != nil {
		return nil, errNotIndexable
	}
	return content, nil
}
