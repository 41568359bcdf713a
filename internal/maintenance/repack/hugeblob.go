package repack

import (
	"context"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

// minHugeSize is the size above which an object may be too large to hold beside its base.
const minHugeSize = 32 << 20

// keepsDelta reports whether n stays a delta in every tier. A client that has the previous version
// needs that delta, which a fetch may lack the memory to compute again, and which gets no forward delta.
func (n *node) keepsDelta() bool {
	return n.Type == object.TypeBlob && n.Size > trailer.MaxForwardObjectBytes
}

// raiseBasesOfKeptDeltas moves the delta chain of each such blob of tierTip into that tier.
func (c *catalog) raiseBasesOfKeptDeltas() {
	for index := range c.nodes {
		if current := &c.nodes[index]; current.tier == tierTip && current.base != noNode && (current.keepsDelta() || c.nodes[current.base].keepsDelta()) {
			for base := current.base; base != noNode && c.nodes[base].tier < tierTip; base = c.nodes[base].base {
				c.nodes[base].tier = tierTip
			}
		}
	}
}

// listHugeChain returns a node and its delta bases if one of them does not fit the memory limit, and otherwise nil.
func (c *catalog) listHugeChain(index int32) (chain []int32) {
	var largestSize int64
	for ; index != noNode; index = c.nodes[index].base {
		chain, largestSize = append(chain, index), max(largestSize, c.nodes[index].Size)
	}
	if largestSize <= max(minHugeSize, c.options.MemoryLimit/3) {
		return nil
	}
	return chain
}

// storeWhole rewrites chain[0] without a base, through temporary files. It must be the only user of the staging area.
func (w *worker) storeWhole(ctx context.Context, chain []int32) error {
	content := pack.NewChainReader(w.format, nil, func() *pack.Spool { return pack.NewSpool(w.options.SpoolDirectory) })
	defer content.Close()
	for _, index := range slices.Backward(chain) {
		if err := content.AppendEntry(ctx, io.NewSectionReader(w.staging, w.nodes[index].Offset, w.nodes[index].Length)); err != nil {
			return err
		}
	}
	current := &w.nodes[chain[0]]
	offset, err := w.staging.appendBytes(pack.AppendEntryHeader(nil, pack.EntryHeader{Type: current.Type, Size: current.Size}))
	if err == nil {
		err = pack.DeflateStream(ctx, w.staging.spool, content)
	}
	current.Offset, current.Length, current.base = offset, w.staging.spool.Size()-offset, noNode
	w.updateDepth(chain[0])
	return err
}
