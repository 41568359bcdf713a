package repack

import (
	"context"
	"fmt"
	"io"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// Packs of up to smallPackSize bytes cost a round trip each rather than bandwidth.
	smallPackSize = 256 << 10
	// DownloadConcurrency is the number of such packs that are read at once.
	DownloadConcurrency = 128
)

// stagingArea holds local copies of the inputs, followed by rewritten entries.
// Each input is downloaded once, in order, however its entries are accessed later.
type stagingArea struct {
	mutex sync.RWMutex
	spool *pack.Spool
}

// ReadAt implements io.ReaderAt.
func (s *stagingArea) ReadAt(buffer []byte, offset int64) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.spool.ReadAt(buffer, offset)
}

func (s *stagingArea) appendBytes(data []byte) (offset int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset = s.spool.Size()
	_, err = s.spool.Write(data)
	return offset, err
}

// stagedPack is an input that starts at offset in the staging area.
type stagedPack struct {
	// key is that of the stored pack, if there is one.
	key     string
	offset  int64
	entries []pack.Entry
	// rows has every entry of the stored pack if entries omits some, and is nil otherwise.
	rows []pack.Entry
	// wasSearched reports that the input is the output of a delta search.
	wasSearched bool
	// isStaged is false until offset is set.
	isStaged bool
}

// stagePacks downloads packs, and returns them in the same order.
func (s *stagingArea) stagePacks(ctx context.Context, objects *odb.View, packs []*repostate.Pack, detachment Detachment) ([]stagedPack, error) {
	inputs := make([]stagedPack, len(packs))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(DownloadConcurrency)
	for i, stored := range packs {
		input := &inputs[i]
		input.key, input.wasSearched = stored.Key, odb.IsOptimized(stored)
		group.Go(panicguard.Wrap(func() (err error) {
			if detachment.mayDetach(stored) {
				input.isStaged, err = s.stageWithoutBlobs(groupContext, objects, stored, detachment, input)
			} else {
				input.entries, err = objects.ReadEntries(groupContext, stored)
			}
			if err == nil && !input.isStaged && stored.Size <= smallPackSize {
				input.isStaged = true
				input.offset, err = s.stageSmallPack(groupContext, objects, stored)
			}
			return wrapReadError(stored, err)
		}))
	}
	err := group.Wait()
	for i, stored := range packs {
		if err == nil && !inputs[i].isStaged {
			inputs[i].offset, err = s.stageLargePack(ctx, objects, stored)
			err = wrapReadError(stored, err)
		}
	}
	return inputs, err
}

func (s *stagingArea) stageSmallPack(ctx context.Context, objects *odb.View, stored *repostate.Pack) (offset int64, err error) {
	reader, err := objects.OpenPack(ctx, stored)
	if err != nil {
		return 0, err
	}
	data := make([]byte, reader.Size())
	if _, err := io.ReadFull(reader, data); err != nil {
		return 0, err
	}
	return s.appendBytes(data)
}

// stageLargePack must be the only user of the staging area.
func (s *stagingArea) stageLargePack(ctx context.Context, objects *odb.View, stored *repostate.Pack) (offset int64, err error) {
	reader, err := objects.OpenPack(ctx, stored)
	if err != nil {
		return 0, err
	}
	offset = s.spool.Size()
	_, err = io.CopyBuffer(s.spool, reader, make([]byte, smallPackSize))
	return offset, err
}

// readKnownChanges adds to graph the change lists and changed paths of packs, which were staged as inputs.
func readKnownChanges(ctx context.Context, objects *odb.View, packs []*repostate.Pack, inputs []stagedPack, graph *trailer.GraphInput) error {
	graph.KnownChanges = odb.ChangeLists{}
	for index, stored := range packs {
		rows := inputs[index].rows
		if inputs[index].rows = nil; rows == nil {
			rows = inputs[index].entries
		}
		lists, err := objects.ReadChangeLists(ctx, stored, rows)
		if err == nil {
			err = graph.KnownPaths.AddPack(ctx, objects.GetReader().Blocks, stored, rows)
		}
		if err != nil {
			return wrapReadError(stored, err)
		}
		maps.Copy(graph.KnownChanges, lists)
	}
	return nil
}

func wrapReadError(stored *repostate.Pack, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read %s: %w", stored.Key, err)
}
