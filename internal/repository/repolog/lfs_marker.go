package repolog

import (
	"context"
	"errors"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const lastLFSUpdateMagic, lastLFSUpdateVersion = "PLLU", 1

// LFSPush identifies a push for the markers of Git LFS clients, which are outside the log.
type LFSPush struct {
	Subject string
	// RefName is any ref that the push does not delete, and OldID its value before the push.
	RefName string
	OldID   object.ID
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
	lastUpdate := frame.Encode(lastLFSUpdateMagic, lastLFSUpdateVersion, []byte(push.formatUpdate()))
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

// hasUnappliedLFSPush reports whether the ref of subject's last marker is unchanged. After a refused push or a dry run, git-lfs announces no other push.
func (r *Reader) hasUnappliedLFSPush(ctx context.Context, state *repostate.State, subject string) (bool, error) {
	data, err := r.store.Get(ctx, keys.GetLFSClientKey(r.name, subject, false), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return false, err
	}
	_, lastUpdate, err := frame.Decode(lastLFSUpdateMagic, lastLFSUpdateVersion, lastLFSUpdateVersion, data)
	if err != nil {
		return false, nil //nolint:nilerr // An absent or damaged marker applies to no push.
	}
	refName, _, _ := strings.Cut(string(lastUpdate), "\n")
	ref, err := r.GetRef(ctx, state, refName)
	return refName != "" && LFSPush{RefName: refName, OldID: ref.ID}.formatUpdate() == string(lastUpdate), err
}
