package repolog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A combiner adopts the uploads of other instances: it proposes them. A restored bucket, or one that has lost
// slots, also holds uploads that rely on slots, packs or other logs which it lacks, and those must never
// be adopted. Refusing an upload is always safe: a live author commits it itself.
// See journal/bug-restore-commits-dependent-push.md.

// anchorCacheSize covers the validation of a push on a busy log. An older anchor costs a slot read.
const anchorCacheSize = 128

// maxRequiredKeyCount bounds the sequential reads for one upload, during which a combiner may be unable to write a slot.
const maxRequiredKeyCount = 8

var errForeignHistory = errors.New("the upload belongs to another history of the log")

// anchorCache holds the anchors of recent slots by their number modulo its size.
type anchorCache map[uint64]repostate.Position

func (c anchorCache) addAnchor(anchor repostate.Position) { c[anchor.Slot%anchorCacheSize] = anchor }

// findAnchor returns the anchor of slot if it is cached.
func (r *Reader) findAnchor(slot uint64) (anchor repostate.Position, isCached bool) {
	if slot == 0 {
		return repostate.Position{}, true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	anchor = r.anchors[slot%anchorCacheSize]
	return anchor, anchor.Slot == slot
}

// loadAnchor returns the anchor of slot, or objstore.ErrNotFound.
func (r *Reader) loadAnchor(slot uint64) (repostate.Position, error) {
	if anchor, isCached := r.findAnchor(slot); isCached {
		return anchor, nil
	}
	record, err, _ := r.reads.Do(fmt.Sprint("anchor ", slot), func() (any, error) { return r.ReadRecord(r.client.ctx, slot) })
	if err != nil {
		return repostate.Position{}, err
	}
	anchor := record.(*repostate.Record).GetPosition()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.anchors.addAnchor(anchor)
	return anchor, nil
}

// adoptFromKey returns the proposal for listed if that is adoptable, and no store request is needed to show it.
func (r *Reader) adoptFromKey(listed listedUpload) (repostate.Proposal, bool) {
	operation, err := listed.decodeInlineOperation()
	if err != nil || r.client.mayBeRestored(listed, operation) ||
		r.mayBeDamaged(listed, operation) || operation.Position == nil {
		return repostate.Proposal{}, false
	}
	if requiredKeys, err := r.listRequiredKeys(listed, operation); err != nil || len(requiredKeys) > 0 {
		return repostate.Proposal{}, false
	}
	if anchor, _ := r.findAnchor(operation.Position.Slot); anchor != *operation.Position {
		return repostate.Proposal{}, false
	}
	return listed.newProposal(operation), true
}

// adoptUpload returns the proposal for listed, or errForeignHistory.
func (r *Reader) adoptUpload(ctx context.Context, listed listedUpload) (repostate.Proposal, error) {
	operation, err := listed.decodeInlineOperation()
	if err != nil {
		if operation, err = r.client.readOperation(ctx, listed); err != nil {
			return repostate.Proposal{}, err
		}
	}
	if operation.Position == nil || r.client.mayBeRestored(listed, operation) {
		return repostate.Proposal{}, errForeignHistory
	}
	if r.mayBeDamaged(listed, operation) {
		if err := r.verifyUploadContent(ctx, listed, operation); err != nil {
			return repostate.Proposal{}, err
		}
	}
	if err := r.checkRequiredKeys(ctx, listed, operation); err != nil {
		return repostate.Proposal{}, err
	}
	return listed.newProposal(operation), r.checkAnchor(operation.Position)
}

// listRequiredKeys returns the keys that operation names and that a backup may lack, or errForeignHistory if it relies on
// more than that. An anchor in a slot that the Reader has seen absent proves that the upload is from no backup.
func (r *Reader) listRequiredKeys(listed listedUpload, operation *repostate.Operation) (requiredKeys []string, err error) {
	current, _ := r.watchPosition()
	if current.firstAbsentSlot > 0 && operation.Position.Slot >= current.firstAbsentSlot {
		return nil, nil
	}
	if requiresLiveAuthor(operation) {
		return nil, errForeignHistory
	}
	if operation.Pack != nil && !listed.hasPack {
		requiredKeys = append(requiredKeys, operation.Pack.Key)
	}
	if operation.AddLargeObjects != nil {
		for _, added := range operation.AddLargeObjects.Objects {
			requiredKeys = append(requiredKeys, added.LFSPrefix+added.OID)
		}
	}
	if len(requiredKeys) > maxRequiredKeyCount {
		return nil, errForeignHistory
	}
	return requiredKeys, nil
}

// requiresLiveAuthor reports whether operation relies on another log, or deletes data.
func requiresLiveAuthor(operation *repostate.Operation) bool {
	return operation.Create != nil && operation.Create.Source != nil || operation.Delete != nil || operation.Freeze != nil ||
		operation.Unpin != nil || operation.ReleaseSource != nil || operation.Condemn != nil || operation.Retire != nil
}

// checkRequiredKeys returns errForeignHistory unless the store has every key of listRequiredKeys.
func (r *Reader) checkRequiredKeys(ctx context.Context, listed listedUpload, operation *repostate.Operation) error {
	requiredKeys, err := r.listRequiredKeys(listed, operation)
	for index := 0; err == nil && index < len(requiredKeys); index++ {
		_, err = r.client.unmeteredStore.Get(ctx, requiredKeys[index], objstore.Range{Length: 1})
	}
	if errors.Is(err, objstore.ErrNotFound) {
		return errForeignHistory
	}
	return err
}

// checkAnchor returns errForeignHistory unless the log has the slot of expected.
func (r *Reader) checkAnchor(expected *repostate.Position) error {
	if expected == nil {
		return errForeignHistory
	}
	actual, err := r.loadAnchor(expected.Slot)
	if errors.Is(err, objstore.ErrNotFound) || err == nil && actual != *expected {
		return errForeignHistory
	}
	return err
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
