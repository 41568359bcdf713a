package merge

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	// copyChunkSize is the size of one read, and so the memory of one copy.
	copyChunkSize       = 8 << 20
	maxConcurrentCopies = 4
)

// copyLargeObjects adds to the target's repository those of oids that only source has.
func (t *target) copyLargeObjects(ctx context.Context, source *repostate.State, oids []string) error {
	var copies []repostate.LargeObject
	group, groupContext := errgroup.WithContext(admission.WithPriority(ctx, admission.Low))
	group.SetLimit(maxConcurrentCopies)
	for _, oid := range oids {
		original, exists := source.LargeObjects.Get(oid)
		if _, isCopied := t.state.LargeObjects.Get(oid); exists && !isCopied {
			copied := repostate.LargeObject{OID: oid, Size: original.Size, LFSPrefix: keys.GetLFSPrefix(t.repo.Name, t.state.CreatedSlot)}
			copies = append(copies, copied)
			group.Go(panicguard.Wrap(func() error { return t.copyContent(groupContext, original, copied.LFSPrefix+oid) }))
		}
	}
	if err := group.Wait(); err != nil || len(copies) == 0 {
		return err
	}
	return t.registerLargeObjects(ctx, copies)
}

func (t *target) copyContent(ctx context.Context, original repostate.LargeObject, destinationKey string) error {
	var reservation admission.Reservation
	defer reservation.Release()
	if err := reservation.Reserve(ctx, min(original.Size, copyChunkSize), admission.LFSTransfers); err != nil {
		return err
	}
	spool := t.ingester.NewSpool(ctx)
	defer spool.Close()
	for offset := int64(0); offset < original.Size; offset += copyChunkSize {
		chunk, err := t.store.Get(ctx, original.LFSPrefix+original.OID, objstore.Range{Offset: offset, Length: copyChunkSize})
		if err == nil {
			_, err = spool.Write(chunk)
		}
		if err != nil {
			return fmt.Errorf("copy Git LFS object %s: %w", original.OID, err)
		}
	}
	hash := sha256.New()
	if _, err := admission.Copy(ctx, hash, spool.NewReader()); err != nil {
		return err
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != original.OID {
		return fmt.Errorf("copy Git LFS object %s%s: the content has SHA-256 %s", original.LFSPrefix, original.OID, actual)
	}
	return t.store.Put(ctx, destinationKey, spool.NewReader())
}

// registerLargeObjects applies only to the repository of t.state, whose prefix holds copies.
func (t *target) registerLargeObjects(ctx context.Context, copies []repostate.LargeObject) error {
	operation := repostate.Operation{Actor: t.actor, ValidatedAt: t.state.Slot, AddLargeObjects: &repostate.AddLargeObjects{Objects: copies}}
	for {
		result, err := t.repo.Log.NewObservation(t.state.Slot).Submit(ctx, operation, nil)
		if err != nil || result.Verdict.Code != repostate.Revalidate {
			return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, result.Verdict))
		}
		operation.ValidatedAt = result.Slot
	}
}
