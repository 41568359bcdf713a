package repack

import (
	"context"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/pack"
)

// minHugeSize is the size above which an object may be too large to hold beside its base.
const minHugeSize = 32 << 20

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
