package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store that verifies its own checksums answers with a server error in place of damaged bytes. That does not
// prove damage, so only the operator decides to discard such a key. See journal/bugs/minio-unreadable-key-blocks-repair.md.

const (
	// maxControlSlotCount bounds the slots that are read to show that the store serves other keys.
	maxControlSlotCount = 16
	readChunkSize       = 16 << 20
)

// isUnreadable reports whether readErr ended the retries of a read, and the store still fails that of key while it serves a slot.
func (p *Plan) isUnreadable(ctx context.Context, key string, readErr error) bool {
	ctx = objstore.WithRetryCondition(ctx, func(error) bool { return false })
	if !errors.Is(readErr, objstore.ErrUnavailable) || !p.canReadAnySlot(ctx) {
		return false
	}
	for offset := int64(0); ; offset += readChunkSize {
		if chunk, err := p.store.Get(ctx, key, objstore.Range{Offset: offset, Length: readChunkSize}); err != nil || len(chunk) < readChunkSize {
			return p.store.GetProfile().MayReportCorruption(err)
		}
	}
}

func (p *Plan) canReadAnySlot(ctx context.Context) bool {
	for slot := uint64(1); slot <= p.stored.head; slot += 1 + p.stored.head/maxControlSlotCount {
		if _, err := p.store.Get(ctx, keys.GetSlotKey(p.name, slot), objstore.Range{Length: 1}); err == nil {
			return true
		}
	}
	return false
}

// addUnreadableSlot adds slot to UnreadableSlots if that is the cause of readErr, and reports whether it did.
func (p *Plan) addUnreadableSlot(ctx context.Context, slot uint64, readErr error) bool {
	isAdded := p.isUnreadable(ctx, keys.GetSlotKey(p.name, slot), readErr)
	if isAdded {
		p.UnreadableSlots = append(p.UnreadableSlots, slot)
	}
	return isAdded
}

// explainReadError returns repostate.ErrDamaged if the cause of err is an unreadable upload or pack of Records, and otherwise err.
func (p *Plan) explainReadError(ctx context.Context, err error) error {
	if !errors.Is(err, objstore.ErrUnavailable) {
		return err
	}
	var uploadKeys []string
	if failed, isFound := errors.AsType[*logwriter.UploadReadError](err); isFound {
		uploadKeys = append(uploadKeys, failed.Key)
	} else if p.state != nil {
		uploadKeys = slices.DeleteFunc(slices.Sorted(maps.Keys(repostate.NewKeySet(p.state.ListPackEntries()))), func(key string) bool {
			return !p.hasPackDecision(func(decision repostate.Decision) bool { return decision.Operation.Pack.Key == key })
		})
	}
	index := slices.IndexFunc(uploadKeys, func(key string) bool { return p.isUnreadable(ctx, key, err) })
	if index < 0 {
		return err
	}
	return p.newUnreadablePackError(uploadKeys[index])
}

// checkUnreadPacks takes the errors of failed reads by pack key, and returns an error if the repaired log needs one of those packs.
func (p *Plan) checkUnreadPacks(ctx context.Context, readErrors map[string]error) error {
	isProtected := repostate.NewKeySet(p.state.ListPackEntries())
	for _, key := range slices.Sorted(maps.Keys(readErrors)) {
		if !isProtected[key] {
			continue
		} else if p.isUnreadable(ctx, key, readErrors[key]) {
			return p.newUnreadablePackError(key)
		}
		return readErrors[key]
	}
	return nil
}

func (p *Plan) newUnreadablePackError(key string) error {
	return fmt.Errorf("cannot repair %s: pack %s is probably %w: the store fails its reads, but serves other keys; nothing was changed. "+
		"If the store cannot heal that key, restore it from a backup or delete it, and run repair again", p.name, key, repostate.ErrDamaged)
}
