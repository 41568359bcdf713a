package repogen

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// Replica follows a default branch that the server advances, from blobless fetches. It is not safe for concurrent use.
type Replica struct {
	tip     Version
	counter *snapshotCounter
}

// Merge is one commit that the server has added to the default branch.
type Merge struct {
	Version
	// Previous is the first parent, and Source the ID of the second.
	Previous Version
	Source   object.ID
}

// NewReplica returns a Replica at the tip of r's default branch.
func (r *Repository) NewReplica() *Replica {
	return &Replica{tip: r.GetHeadVersion(), counter: newSnapshotCounter(r.root)}
}

// receivedObjects maps the IDs of commits and trees to their content.
type receivedObjects map[object.ID][]byte

// ApplyPack advances r to tip, and returns the merges that lead there, oldest first.
// source is a self-contained pack of the commits and trees that tip adds.
func (r *Replica) ApplyPack(ctx context.Context, tip object.ID, source io.Reader) ([]Merge, error) {
	objects := receivedObjects{}
	var keepObject pack.ObjectVisitor = func(parsed pack.ParsedObject) error {
		objects[parsed.ID] = bytes.Clone(parsed.Content)
		return nil
	}
	indexed, err := pack.Index(ctx, source, pack.IndexOptions{
		Limits: pack.NoLimits, SkipCollisionDetection: true, Concurrency: 1, NewVisitor: func() pack.ObjectVisitor { return keepObject },
	})
	if err != nil {
		return nil, err
	}
	defer indexed.Spool.Close()
	merges, err := objects.buildMerges(r.tip, tip)
	for _, merge := range merges {
		r.counter.replaceNode(r.tip.root, merge.root)
		merge.SnapshotCounts, r.tip = r.counter.counts, merge.Version
	}
	return merges, err
}

func (o receivedObjects) buildMerges(base Version, id object.ID) ([]Merge, error) {
	if id == base.ID {
		return nil, nil
	}
	commit, err := object.ParseCommit(object.SHA1, o[id])
	if err != nil || len(commit.Parents) != 2 {
		return nil, fmt.Errorf("commit %s is absent from the pack, or is not a merge that follows %s", id, base.ID)
	}
	merges, err := o.buildMerges(base, commit.Parents[0])
	if err != nil {
		return nil, err
	}
	if len(merges) > 0 {
		base = merges[len(merges)-1].Version
	}
	root, err := o.buildNode(base.root, object.TreeEntry{Mode: object.ModeTree, ID: commit.Tree})
	if err != nil {
		return nil, err
	}
	version := Version{Commit: &Commit{ID: id}, root: root, time: max(base.time, getUnixTime(commit.Committer))}
	return append(merges, Merge{Version: version, Previous: base, Source: commit.Parents[1]}), nil
}

func getUnixTime(signature []byte) int64 {
	_, _, signedAt := object.ParseSignature(signature)
	return signedAt.Unix()
}

// buildNode returns the node of entry, which shares the unchanged nodes of previous. A changed file has no content.
func (o receivedObjects) buildNode(previous *node, entry object.TreeEntry) (*node, error) {
	if previous.getID() == entry.ID {
		return previous, nil
	}
	built := &node{name: string(entry.Name), mode: entry.Mode, id: entry.ID, content: o[entry.ID]}
	if entry.Mode != object.ModeTree {
		return built, nil
	}
	entries, err := object.ParseTree(object.SHA1, built.content)
	if err != nil || len(entries) == 0 {
		return nil, fmt.Errorf("tree %s is absent from the pack, or malformed", entry.ID)
	}
	built.children = make([]*node, len(entries))
	for index, child := range entries {
		if built.children[index], err = o.buildNode(previous.getChild(string(child.Name)), child); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(built.children, func(a, b *node) int { return strings.Compare(a.name, b.name) })
	return built, nil
}

// CheckTree fails unless m has the changes of both parents since their merge base.
// It cannot judge the content of a file that both have changed.
func (m Merge) CheckTree(mergeBase, source Version) error {
	isCorrect := compareSides(mergeBase.root, m.Previous.root, source.root, m.root, func(expected, merged *node, isContended bool) bool {
		return merged != nil && isContended || !isContended && merged.getID() == expected.getID()
	})
	if m.Source != source.ID || !isCorrect {
		return fmt.Errorf("commit %s is not the merge of %s into %s", m.ID, source.ID, m.Previous.ID)
	}
	return nil
}

// MayConflict reports whether v and source have both changed one file since mergeBase.
func (v Version) MayConflict(mergeBase, source Version) bool {
	return !compareSides(mergeBase.root, v.root, source.root, nil, func(_, _ *node, isContended bool) bool { return !isContended })
}

// compareSides reports whether accept holds for each largest subtree that at most one
// side has changed, and for each contended file. Any node may be nil.
func compareSides(base, ours, theirs, merged *node, accept func(expected, merged *node, isContended bool) bool) bool {
	switch {
	case theirs.getID() == base.getID():
		return accept(ours, merged, false)
	case ours.getID() == base.getID():
		return accept(theirs, merged, false)
	case len(theirs.getChildren()) == 0:
		return accept(nil, merged, true)
	}
	for _, name := range listChildNames(ours, theirs, merged) {
		if !compareSides(base.getChild(name), ours.getChild(name), theirs.getChild(name), merged.getChild(name), accept) {
			return false
		}
	}
	return true
}
