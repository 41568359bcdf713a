package logwriter

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A combiner adopts the uploads of other instances: it proposes them. A restored bucket, or one that has lost
// slots, also holds uploads that rely on slots, packs or other logs which it lacks, and those must never
// be adopted. Refusing an upload is always safe: a live author commits it itself.
// See journal/bugs/restore-commits-dependent-push.md.

// maxRequiredKeyCount bounds the sequential reads for one upload, during which a combiner may be unable to write a slot.
const maxRequiredKeyCount = 8

var errForeignHistory = errors.New("the upload belongs to another history of the log")

// adoptFromKey returns the proposal for listed if that is adoptable, and no store request is needed to show it.
func (w *Writer) adoptFromKey(listed listedUpload) (pendingProposal, bool) {
	operation, err := listed.decodeInlineOperation()
	if err != nil || w.client.mayBeRestored(listed, operation) ||
		w.mayBeDamaged(listed, operation) || operation.Position == nil {
		return pendingProposal{}, false
	}
	if requiredKeys, err := w.listRequiredKeys(listed, operation); err != nil || len(requiredKeys) > 0 {
		return pendingProposal{}, false
	}
	if anchor, _ := w.log.FindAnchor(operation.Position.Slot); anchor != *operation.Position {
		return pendingProposal{}, false
	}
	return pendingProposal{Proposal: listed.newProposal(operation), anchor: *operation.Position}, true
}

// adoptUpload returns the proposal for listed, or errForeignHistory.
func (w *Writer) adoptUpload(ctx context.Context, listed listedUpload) (pendingProposal, error) {
	operation, err := listed.decodeInlineOperation()
	if err != nil {
		if operation, err = w.client.readOperation(ctx, listed); err != nil {
			return pendingProposal{}, err
		}
	}
	if operation.Position == nil || w.client.mayBeRestored(listed, operation) {
		return pendingProposal{}, errForeignHistory
	}
	if err := w.checkRequiredKeys(ctx, listed, operation); err != nil {
		return pendingProposal{}, err
	}
	if w.mayBeDamaged(listed, operation) {
		if err := w.verifyUploadContent(ctx, listed, operation); err != nil {
			return pendingProposal{}, err
		}
	}
	return pendingProposal{Proposal: listed.newProposal(operation), anchor: *operation.Position}, w.checkAnchor(operation.Position)
}

// listRequiredKeys returns the keys that operation names and that a backup may lack, or errForeignHistory if it relies on
// more than that. An anchor in a slot that the Log has seen absent proves that the upload is from no backup.
func (w *Writer) listRequiredKeys(listed listedUpload, operation *repostate.Operation) (requiredKeys []string, err error) {
	current, _ := w.log.WatchPosition()
	if current.FirstAbsentSlot > 0 && operation.Position.Slot >= current.FirstAbsentSlot {
		return nil, nil
	}
	if requiresLiveAuthor(operation) {
		return nil, errForeignHistory
	}
	if operation.Pack != nil && !listed.hasPack {
		requiredKeys = append(requiredKeys, operation.Pack.Key)
	}
	if operation.AddLFSObjects != nil {
		for _, added := range operation.AddLFSObjects.Objects {
			requiredKeys = append(requiredKeys, added.LFSPrefix+added.OID)
		}
	}
	return requiredKeys, nil
}

// requiresLiveAuthor reports whether operation relies on another log or on over maxRequiredKeyCount Git LFS objects, or deletes data.
func requiresLiveAuthor(operation *repostate.Operation) bool {
	return operation.Create != nil && operation.Create.Source != nil || operation.Delete != nil || operation.Freeze != nil ||
		operation.Unpin != nil || operation.ReleaseSource != nil || operation.Condemn != nil || operation.Retire != nil ||
		operation.RetireLFSObjects != nil || operation.ReleaseLFSKeys != nil ||
		operation.Replace != nil && len(operation.Replace.Holders) > 0 ||
		operation.AddLFSObjects != nil && len(operation.AddLFSObjects.Objects) > maxRequiredKeyCount
}

// checkRequiredKeys returns errForeignHistory unless the store has every key of listRequiredKeys.
func (w *Writer) checkRequiredKeys(ctx context.Context, listed listedUpload, operation *repostate.Operation) error {
	requiredKeys, err := w.listRequiredKeys(listed, operation)
	for index := 0; err == nil && index < len(requiredKeys); index++ {
		_, err = w.client.unmeteredStore.Get(ctx, requiredKeys[index], objstore.Range{Length: 1})
	}
	if errors.Is(err, objstore.ErrNotFound) {
		return errForeignHistory
	}
	return err
}

// checkAnchor returns errForeignHistory unless the log has the slot of expected.
func (w *Writer) checkAnchor(expected *repostate.Position) error {
	if expected == nil {
		return errForeignHistory
	}
	actual, err := w.log.LoadAnchor(expected.Slot)
	if errors.Is(err, objstore.ErrNotFound) || err == nil && actual != *expected {
		return errForeignHistory
	}
	return err
}

// hasReplacedAnchor detects that the store lost a slot between checkAnchor, which may read ahead of the Log, and its application.
func (w *Writer) hasReplacedAnchor(adopted pendingProposal) bool {
	anchor, isCached := w.log.FindAnchor(adopted.anchor.Slot)
	return isCached && anchor != adopted.anchor
}

// getStartSecond returns Options.GetStartTime at the precision of S3's listings.
func (c *Client) getStartSecond() time.Time { return c.options.GetStartTime().Truncate(time.Second) }

// mayBeRestored reports whether listed may have been stored before the process started, as every upload of a backup is.
// Within the start second, it exempts the pushes that rely on nothing but their upload and their anchor.
func (c *Client) mayBeRestored(listed listedUpload, operation *repostate.Operation) bool {
	if operation.Push != nil && listed.hasPack == (operation.Pack != nil) {
		return listed.storedAt.Before(c.getStartSecond())
	}
	return listed.storedAt.Before(c.options.GetStartTime())
}
