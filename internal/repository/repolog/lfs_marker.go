package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// LFSPush identifies a push for the markers of Git LFS clients, which are outside the log.
type LFSPush struct {
	Subject string
	// RefName is any ref that the push does not delete, and OldID its value before the push.
	RefName string
	OldID   object.ID
	// PointerID is the smallest ID of the new pointers whose objects are missing.
	PointerID object.ID
}

// getLFSMarkerKeys separates fields by a line feed, which no subject contains.
func (r *Reader) getLFSMarkerKeys(push LFSPush) (updateKey, subjectKey, pointerKey string) {
	update := push.Subject + "\n" + push.RefName
	if !push.OldID.IsZero() {
		update += "\n" + push.OldID.String()
	}
	return keys.GetLFSClientKey(r.name, update, false),
		keys.GetLFSClientKey(r.name, push.Subject, true), keys.GetLFSClientKey(r.name, "\n"+push.PointerID.String(), true)
}

// MarkLFSClient records that git-lfs uses this repository as its server for push, which needs no PointerID.
func (r *Reader) MarkLFSClient(ctx context.Context, push LFSPush) error {
	updateKey, _, _ := r.getLFSMarkerKeys(push)
	return r.store.Put(ctx, updateKey, objstore.NewBody(nil))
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

// IsLFSClient reports whether a marker applies to push.
func (r *Reader) IsLFSClient(ctx context.Context, push LFSPush) (bool, error) {
	updateKey, subjectKey, pointerKey := r.getLFSMarkerKeys(push)
	for _, key := range []string{updateKey, subjectKey, pointerKey} {
		if _, err := r.store.Get(ctx, key, objstore.Range{}); !errors.Is(err, objstore.ErrNotFound) {
			return err == nil, err
		}
	}
	return false, nil
}
