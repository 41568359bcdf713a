package repack

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// commitRank is the position of a commit in the history of the output.
type commitRank struct {
	// chain numbers, from 1, the runs of commits in which each is followed by its first parent.
	chain int32
	// sequence ascends along each chain, and from chain to chain.
	sequence int32
}

// rankCommits divides the commits into chains, starting from tips.
func (c *catalog) rankCommits(ctx context.Context, tips []object.ID) (map[int32]commitRank, error) {
	firstParents, heads, err := c.readFirstParents(ctx)
	if err != nil {
		return nil, err
	}
	ranks := make(map[int32]commitRank, len(firstParents))
	var rank commitRank
	rankChain := func(index int32) {
		for rank.chain++; index != noNode && ranks[index].chain == 0; index = firstParents[index] {
			rank.sequence++
			ranks[index] = rank
		}
	}
	for _, id := range tips {
		rankChain(c.findCommit(id))
	}
	for _, head := range heads {
		rankChain(head)
	}
	return ranks, nil
}

// readFirstParents maps each commit to its first parent, or to noNode if the
// catalog lacks that. heads holds the commits that are the first parent of none.
func (c *catalog) readFirstParents(ctx context.Context) (firstParents map[int32]int32, heads []int32, err error) {
	w := c.newWorker(c.options.Concurrency)
	firstParents, isParent := map[int32]int32{}, map[int32]bool{}
	for index := range int32(len(c.nodes)) {
		if c.nodes[index].Type != object.TypeCommit {
			continue
		}
		parent, err := w.readFirstParent(index)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, nil, err
		}
		firstParents[index], isParent[parent], heads = parent, true, append(heads, index)
	}
	return firstParents, slices.DeleteFunc(heads, func(index int32) bool { return isParent[index] }), nil
}

func (w *worker) readFirstParent(index int32) (int32, error) {
	content, err := w.readContent(index)
	if err != nil {
		return noNode, err
	}
	commit, err := object.ParseCommit(w.format, content)
	if err != nil {
		return noNode, fmt.Errorf("commit %s: %w", w.nodes[index].ID, err)
	}
	if len(commit.Parents) == 0 {
		return noNode, nil
	}
	return w.findCommit(commit.Parents[0]), nil
}

// findCommit returns noNode if id is not a commit of the catalog.
func (c *catalog) findCommit(id object.ID) int32 {
	if index, found := c.indexes[id]; found && c.nodes[index].Type == object.TypeCommit {
		return index
	}
	return noNode
}
