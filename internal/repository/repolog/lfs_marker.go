package repolog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const lastLFSUpdateMagic, lastLFSUpdateVersion = "PLLU", 1

// maxLFSSearchSlotCount bounds the search for an announced push. After that many slots it counts as applied.
const maxLFSSearchSlotCount = 256

// LFSPush identifies a push for the markers of Git LFS clients, which are outside the log.
type LFSPush struct {
	Subject string
	// RefName is any ref that the push does not delete, and OldID its value before the push.
	RefName string
	OldID   object.ID
	// Slot is the head of the log before the push. Only MarkLFSClient needs it.
	Slot uint64
	// PointerID is the smallest ID of the new pointers whose objects are missing.
	PointerID object.ID
}

// formatUpdate returns RefName, and OldID on a second line unless it is zero.
func (p LFSPush) formatUpdate() string {
	if p.OldID.IsZero() {
		return p.RefName
	}
	return p.RefName + "\n" + p.OldID.String()
}

// getLFSMarkerKeys separates fields by a line feed, which no subject contains.
func (r *Reader) getLFSMarkerKeys(push LFSPush) (updateKey, subjectKey, pointerKey string) {
	return keys.GetLFSClientKey(r.name, push.Subject+"\n"+push.formatUpdate(), false),
		keys.GetLFSClientKey(r.name, push.Subject, true), keys.GetLFSClientKey(r.name, "\n"+push.PointerID.String(), true)
}

// MarkLFSClient records that git-lfs uses this repository as its server for push, which needs no PointerID.
func (r *Reader) MarkLFSClient(ctx context.Context, push LFSPush) error {
	updateKey, _, _ := r.getLFSMarkerKeys(push)
	lastUpdate := frame.Encode(lastLFSUpdateMagic, lastLFSUpdateVersion, fmt.Append(nil, push.Slot, " ", push.RefName))
	var group errgroup.Group
	group.Go(func() error { return r.store.Put(ctx, updateKey, objstore.NewBody(nil)) })
	group.Go(func() error {
		return r.store.Put(ctx, keys.GetLFSClientKey(r.name, push.Subject, false), objstore.NewBody(lastUpdate))
	})
	return group.Wait()
}

// MarkLFSRejection extends the marker of push to every push with its Subject or its PointerID.
func (r *Reader) MarkLFSRejection(ctx context.Context, push LFSPush) error {
	_, subjectKey, pointerKey := r.getLFSMarkerKeys(push)
	return errors.Join(r.store.Put(ctx, subjectKey, objstore.NewBody(nil)), r.store.Put(ctx, pointerKey, objstore.NewBody(nil)))
}

// UnmarkLFSClient deletes the marker that MarkLFSRejection stored for subject.
func (r *Reader) UnmarkLFSClient(ctx context.Context, subject string) error {
	return r.store.Delete(ctx, keys.GetLFSClientKey(r.name, subject, true))
}

// IsLFSClient reports whether a marker applies to push in state.
func (r *Reader) IsLFSClient(ctx context.Context, state *repostate.State, push LFSPush) (bool, error) {
	updateKey, subjectKey, pointerKey := r.getLFSMarkerKeys(push)
	for _, key := range []string{updateKey, subjectKey, pointerKey} {
		if _, err := r.store.Get(ctx, key, objstore.Range{}); !errors.Is(err, objstore.ErrNotFound) {
			return err == nil, err
		}
	}
	return r.hasUnappliedLFSPush(ctx, state, push.Subject)
}

// hasUnappliedLFSPush reports whether subject has not updated the ref of its last marker since then.
// After a refused push or a dry run, git-lfs announces no other push.
func (r *Reader) hasUnappliedLFSPush(ctx context.Context, state *repostate.State, subject string) (bool, error) {
	data, err := r.store.Get(ctx, keys.GetLFSClientKey(r.name, subject, false), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return false, err
	}
	_, lastUpdate, err := frame.Decode(lastLFSUpdateMagic, lastLFSUpdateVersion, lastLFSUpdateVersion, data)
	if err != nil {
		return false, nil //nolint:nilerr // An absent or damaged marker applies to no push.
	}
	slotText, refName, _ := strings.Cut(string(lastUpdate), " ")
	slot, _ := strconv.ParseUint(slotText, 10, 64)
	for record, err := range r.ReadRecords(ctx, slot+1, min(state.Slot, slot+maxLFSSearchSlotCount)) {
		if err != nil || slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool {
			operation := decision.Operation
			return decision.Verdict.IsAccepted() && operation.Actor == subject && operation.Push != nil &&
				slices.ContainsFunc(operation.Push.Updates, func(update repostate.RefUpdate) bool { return update.Name == refName })
		}) {
			return false, err
		}
	}
	return refName != "" && state.Slot <= slot+maxLFSSearchSlotCount, nil
}
