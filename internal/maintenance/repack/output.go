package repack

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/panicguard"
)

const pipeBufferSize = 64 << 10

func (c *catalog) writePack(output io.Writer, order []int32) error {
	writer, err := pack.NewWriter(output, c.format, uint32(len(c.nodes)))
	if err != nil {
		return err
	}
	offsets := make([]int64, len(c.nodes))
	for _, index := range order {
		var baseOffset int64
		if base := c.nodes[index].base; base != noNode {
			baseOffset = offsets[base]
		}
		offsets[index] = writer.GetOffset()
		if err := writer.CopyEntry(c.staging, &c.nodes[index].Entry, baseOffset); err != nil {
			return err
		}
	}
	_, err = writer.WriteTrailer()
	return err
}

// writeVerifiedPack indexes the output as if it had been pushed, so that every
// object is rebuilt from the new bytes and hashed, and compares the IDs.
func (c *catalog) writeVerifiedPack(ctx context.Context, order []int32) (*pack.IndexedPack, error) {
	c.indexes, c.options.KeptIDs, c.options.Regrouping = nil, nil, Regrouping{} // The indexer needs their memory.
	indexed, err := indexOutput(ctx, c.options, c.newReferenceVisitor, func(output io.Writer) error { return c.writePack(output, order) })
	if err != nil {
		return nil, err
	}
	c.describePointers(indexed.Entries, order)
	for position, index := range order {
		if position >= len(indexed.Entries) || indexed.Entries[position].ID != c.nodes[index].ID {
			err := fmt.Errorf("verify repacked objects: the entry of %s holds an object that is not among the inputs, or is repeated", c.nodes[index].ID)
			return nil, errors.Join(err, indexed.Spool.Close())
		}
	}
	return indexed, nil
}

// checkObjects returns an error unless entries, which are distinct, are exactly the keys of expected.
func checkObjects(entries []pack.Entry, expected map[object.ID]struct{}) error {
	if len(entries) != len(expected) {
		return fmt.Errorf("verify repacked objects: got %d, expected %d", len(entries), len(expected))
	}
	for i := range entries {
		if _, found := expected[entries[i].ID]; !found {
			return fmt.Errorf("verify repacked objects: %s is not among the inputs", entries[i].ID)
		}
	}
	return nil
}

// indexOutput indexes the pack that write produces, while it is being written. newVisitor is pack.IndexOptions.NewVisitor.
func indexOutput(ctx context.Context, options Options, newVisitor func() pack.ObjectVisitor, write func(io.Writer) error) (*pack.IndexedPack, error) {
	reader, writer := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		buffered := bufio.NewWriterSize(writer, pipeBufferSize)
		err := panicguard.Wrap(func() error { return write(buffered) })()
		if err == nil {
			err = buffered.Flush()
		}
		writer.CloseWithError(err)
	}()
	indexed, err := pack.Index(ctx, reader, pack.IndexOptions{
		Format: options.Format, Limits: pack.NoLimits, SkipCollisionDetection: true, SpoolDirectory: options.SpoolDirectory,
		Concurrency: options.Concurrency, MemoryLimit: options.MemoryLimit / 2, NewVisitor: newVisitor,
	})
	reader.CloseWithError(err)
	<-done
	return indexed, err
}
