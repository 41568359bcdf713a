package merge

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	// copyChunkSize is the size of one read, and so the memory of one copy.
	copyChunkSize       = 8 << 20
	maxConcurrentCopies = 16
	// A batch of copies is registered together. It has one object, or at most maxCopyBatchCount and maxSpooledBytes.
	maxCopyBatchCount = 256
	maxSpooledBytes   = 1 << 30
	copyBatchTimeout  = 15 * time.Minute
)

// spoolBudget bounds the temporary files of the concurrent copies of one call. A larger object is copied alone.
type spoolBudget struct {
	*semaphore.Weighted
	maxBytes int64
}

func newSpoolBudget(ctx context.Context) spoolBudget {
	maxBytes := min(admission.GetMaxAmount(ctx, admission.Disk)/3, maxSpooledBytes)
	return spoolBudget{Weighted: semaphore.NewWeighted(maxBytes), maxBytes: maxBytes}
}

// copyLFSObjects adds the objects oids of source to the target's repository. A repeated call continues after the last batch.
func (t *target) copyLFSObjects(ctx context.Context, source *repostate.State, oids []string) error {
	for len(oids) > 0 {
		var originals []repostate.LFSObject
		var byteCount int64
		for _, oid := range oids[:min(len(oids), maxCopyBatchCount)] {
			original, _ := source.LFSObjects.Get(oid)
			if err := t.policy.CheckLFSObjectSize(oid, original.Size); err != nil {
				return t.newRejection(repostate.Restricted, "%v", err)
			}
			if len(originals) > 0 && byteCount+original.Size > t.spoolBudget.maxBytes {
				break
			}
			originals, byteCount = append(originals, original), byteCount+original.Size
		}
		if err := t.copyBatch(ctx, originals, min(byteCount, t.spoolBudget.maxBytes)); err != nil {
			return err
		}
		oids = oids[len(originals):]
	}
	return nil
}

// copyBatch finishes although ctx ends, because one object may take longer than a load balancer waits for the call.
func (t *target) copyBatch(ctx context.Context, originals []repostate.LFSObject, byteCount int64) error {
	verdict, err := t.repo.Committer.PreviewGate(ctx, &repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: originals}})
	if err := cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, verdict)); err != nil { // A refused registration would leave the copies in the bucket.
		return err
	}
	if err := t.spoolBudget.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer t.spoolBudget.Release(byteCount)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), copyBatchTimeout)
	defer cancel()
	copies, err := t.storeCopies(ctx, originals)
	if err == nil {
		err = t.registerLFSObjects(ctx, copies)
	}
	if err != nil {
		_ = t.repo.DeleteLateLFSObjects(ctx, t.store, t.state.Slot, copies...) // Collection deletes those that remain.
	}
	if errors.Is(err, repository.ErrDeletedDuringWrite) {
		deletedSlot := t.repo.Log.NewCursor().State.DeletedSlot
		return t.preferRenameRejection(ctx, repoadmin.CheckVerdict(t.repo.Name, repostate.Verdict{Code: repostate.NotFound, ChangedSlot: deletedSlot, Message: err.Error()}))
	}
	return err
}

// storeCopies returns the copies that it may have stored, also with an error.
func (t *target) storeCopies(ctx context.Context, originals []repostate.LFSObject) (copies []repostate.LFSObject, _ error) {
	writer, err := t.repo.OpenLFSObjectWriter(ctx, t.store, t.state.Slot)
	if err != nil {
		return nil, err
	}
	defer writer.Close(ctx)
	group, groupContext := errgroup.WithContext(admission.WithPriority(ctx, admission.Low))
	group.SetLimit(maxConcurrentCopies)
	for _, original := range originals {
		copied := t.state.NewLFSObject(t.repo.Name, original.OID, original.Size)
		copies = append(copies, copied)
		group.Go(panicguard.Wrap(func() error { return t.copyContent(groupContext, writer, original, copied.LFSPrefix+copied.OID) }))
	}
	return copies, group.Wait()
}

func (t *target) copyContent(ctx context.Context, writer *repository.LFSObjectWriter, original repostate.LFSObject, destinationKey string) error {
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
	err := t.repo.AdmitLFSObject(ctx, t.actor, original.OID, spool.NewReader())
	if refusal, found := errors.AsType[repository.AdmissionRefusalError](err); found {
		return repoadmin.CheckVerdict(t.repo.Name, repostate.Verdict{Code: repostate.Invalid, Message: refusal.Error()})
	} else if err != nil {
		return err
	}
	return writer.PutObject(ctx, destinationKey, spool.NewReader())
}

// registerLFSObjects applies only to the repository of t.state, whose prefix holds copies.
func (t *target) registerLFSObjects(ctx context.Context, copies []repostate.LFSObject) error {
	operation := repostate.Operation{Actor: t.actor, ValidatedAt: t.state.Slot, AddLFSObjects: &repostate.AddLFSObjects{Objects: copies}}
	write := t.repo.Committer.StartWrite(ctx, commit.Request{Actor: t.actor, Precondition: commit.AtSlot(t.state.Slot), CheckAccess: t.checkAccess})
	result, err := write.Commit(ctx, func(_ context.Context, minState *repostate.State) (commit.Upload, error) {
		state := cmp.Or(minState, t.state)
		if operation.ValidatedAt = state.Slot; state.LFSFloor > t.state.Slot {
			return commit.Upload{}, repository.ErrLFSKeyFenced
		}
		return commit.Upload{Operation: operation}, nil
	})
	return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, result.Verdict))
}
