package ingest

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
)

const (
	// memoryPerProposedObject and memoryPerPathByte cover the description of a write, and the copies of its JSON that a signature needs.
	memoryPerProposedObject = 512
	memoryPerPathByte       = 4
	// proposalMemoryStep is the unit in which that memory is charged. The first one is part of the push's own reservation.
	proposalMemoryStep = 1 << 20
	// maxProposalMemory bounds the paths of a small pack whose trees share subtrees. It allows about 1.5 million objects.
	maxProposalMemory = 1 << 30
)

// runAdmissionHook shows the received objects that the basis lacks to the repository's hook. It follows each validation,
// since a purge may have removed an object that an earlier basis had, and asks again only if there is such an object.
func (t *transaction) runAdmissionHook(ctx context.Context) error {
	if !t.repo.HasAdmissionHook() || t.received == nil {
		return nil
	}
	newObjects, err := t.listNewObjects(ctx)
	isUnseen := func(added repository.NewObject) bool { return t.isAdmitted == nil || !t.isAdmitted[added.EntryIndex] }
	if err != nil || !slices.ContainsFunc(newObjects, isUnseen) {
		return err
	}
	memory := proposalMemory{lease: admission.OpenEmptyLease(ctx, admission.Memory)}
	defer memory.lease.Release()
	if err := memory.chargeBytes(ctx, memoryPerProposedObject*len(t.received.Entries)); err != nil {
		return err
	}
	if err := addBlobPaths(ctx, t.received, newObjects, &memory); err != nil {
		return err
	}
	if err := t.request.ConfirmAccess(); err != nil {
		return err
	}
	t.releaseIfSmall()
	err = t.repo.AdmitWrite(ctx, &repository.ProposedWrite{
		Actor: t.request.Actor, Updates: t.request.Updates, Options: t.request.Options, Format: t.request.Format,
		Content: io.NewSectionReader(t.received.Spool, 0, t.received.size), Entries: t.received.Entries, NewObjects: newObjects,
	})
	if refusal, found := errors.AsType[repository.AdmissionRefusalError](err); found {
		return newRejection("", "%s", refusal) // The log records no such verdict.
	} else if err != nil {
		return err
	}
	t.isAdmitted = make([]bool, len(t.received.Entries))
	for _, added := range newObjects {
		t.isAdmitted[added.EntryIndex] = true
	}
	return nil
}

// listNewObjects includes those that only a condemned pack has, since the push would keep them.
func (t *transaction) listNewObjects(ctx context.Context) (newObjects []repository.NewObject, _ error) {
	entryIndex := 0
	for batch := range slices.Chunk(listEntryIDs(t.received.Entries), maxLookupBatchSize) {
		infos, err := t.basis.objects.Lookup(ctx, batch)
		if err != nil {
			return nil, err
		}
		for _, info := range infos {
			if info.IsAbsent() || info.Condemned {
				newObjects = append(newObjects, repository.NewObject{EntryIndex: entryIndex})
			}
			entryIndex++
		}
	}
	return newObjects, nil
}

// proposalMemory charges the description of a write. It never waits, because the push holds other memory.
type proposalMemory struct {
	lease                   *admission.Lease
	usedBytes, chargedBytes int64
}

func (m *proposalMemory) chargeBytes(ctx context.Context, byteCount int) error {
	if m.usedBytes += int64(byteCount); m.usedBytes <= m.chargedBytes+proposalMemoryStep {
		return nil
	}
	m.chargedBytes = m.usedBytes
	// Half of the repository's share is left for the reservation of the push.
	switch limit := admission.ClampMemory(ctx, min(admission.GetMaxAmount(ctx, admission.Memory)/2, maxProposalMemory)); {
	case m.usedBytes > limit:
		return newRejection("", "the list of objects and paths for the admission service exceeds the limit of %s; push fewer commits at once", humanize.IBytes(uint64(limit)))
	case !m.lease.TryResize(m.usedBytes):
		return admission.NewOverloadError("no memory is free for the list of objects and paths for the admission service")
	default:
		return nil
	}
}
