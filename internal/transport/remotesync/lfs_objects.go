package remotesync

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/gitremote"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

const (
	// maxConcurrentLFSTransfers is the default of git-lfs.
	maxConcurrentLFSTransfers = 8
	lookupBatchSize           = 1 << 16
)

// lfsPlanner sends one batch request to the remote.
type lfsPlanner func(context.Context, []gitremote.LFSObject) ([]gitremote.LFSTransfer, error)

// runLFSTransfers calls run for each transfer that planTransfers returns for a batch of objects.
func runLFSTransfers(ctx context.Context, objects []gitremote.LFSObject, planTransfers lfsPlanner, run func(context.Context, gitremote.LFSTransfer) error) error {
	for batch := range slices.Chunk(objects, gitremote.MaxLFSBatchSize) {
		transfers, err := planTransfers(ctx, batch)
		if err != nil {
			return err
		}
		var group errgroup.Group // After a failure the others finish, so that a repetition has less to do.
		group.SetLimit(maxConcurrentLFSTransfers)
		var hasFailed atomic.Bool
		for _, transfer := range transfers {
			group.Go(panicguard.Wrap(func() (err error) {
				if !hasFailed.Load() {
					err = run(ctx, transfer)
					hasFailed.CompareAndSwap(false, err != nil)
				}
				return err
			}))
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// newLFSDownloader returns a function that adds those of its objects that planDownloads offers to the repository. It requests each object once.
func (t *transfer) newLFSDownloader(planDownloads lfsPlanner) ingest.LFSFetcher {
	isRequested := map[string]bool{}
	return func(ctx context.Context, sizeByOID map[string]int64) error {
		var objects []gitremote.LFSObject
		for _, oid := range slices.Sorted(maps.Keys(sizeByOID)) {
			if !isRequested[oid] {
				objects, isRequested[oid] = append(objects, gitremote.LFSObject{OID: oid, Size: sizeByOID[oid]}), true
			}
		}
		return runLFSTransfers(ctx, objects, planDownloads, func(ctx context.Context, transfer gitremote.LFSTransfer) error {
			return t.options.LFS.CopyObject(ctx, lfs.Copy{
				Repository: t.Repository, Grant: t.Grant, Revocations: t.options.Revocations, Precondition: t.Precondition,
				OID: transfer.OID, Size: transfer.Size, OpenContent: func() (io.ReadCloser, error) { return t.remote.OpenLFSObject(ctx, transfer) },
			})
		})
	}
}

// uploadLFSObjects sends those of stored that the remote lacks.
func (p *push) uploadLFSObjects(ctx context.Context, stored []repostate.LFSObject) error {
	objects := make([]gitremote.LFSObject, len(stored))
	for index, current := range stored {
		objects[index] = gitremote.LFSObject{OID: current.OID, Size: current.Size}
	}
	return runLFSTransfers(ctx, objects, p.remote.PlanLFSUploads, func(ctx context.Context, transfer gitremote.LFSTransfer) error {
		current, _ := p.state.LFSObjects.Get(transfer.OID)
		spool := p.options.Ingester.NewSpool(ctx)
		defer spool.Close()
		if err := cmp.Or(p.options.LFS.WriteObject(ctx, current, spool), p.confirmAccess(ctx)); err != nil {
			return err
		}
		return p.remote.UploadLFSObject(ctx, transfer, spool)
	})
}

// listReferencedLFSObjects returns the Git LFS objects of state for which selected has a pointer.
func listReferencedLFSObjects(ctx context.Context, state *repostate.State, objects *odb.View, selected *reach.Set) ([]repostate.LFSObject, error) {
	if state.LFSObjects.Len() == 0 {
		return nil, nil
	}
	ids, err := selected.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	referenced := map[string]repostate.LFSObject{}
	for batch := range slices.Chunk(ids, lookupBatchSize) {
		infos, err := objects.Lookup(ctx, batch)
		if err != nil {
			return nil, err
		}
		var candidates []object.ID
		for index, info := range infos {
			if info.Type == object.TypeBlob && info.Size >= lfspointer.MinSize && info.Size <= lfspointer.MaxSize {
				candidates = append(candidates, batch[index])
			}
		}
		err = objects.VisitObjects(ctx, candidates, object.TypeBlob, func(_ int, content []byte) error {
			if stored, found := state.LFSObjects.Get(lfspointer.ParseOID(content)); found {
				mutex.Lock()
				defer mutex.Unlock()
				referenced[stored.OID] = stored
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Values(referenced)), nil
}
