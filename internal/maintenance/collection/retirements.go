package collection

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// visitRecentRetirements visits the keys.GetIdentity of each pack that stopped being live or pinned in
// slots first through last, within the grace period. It can ignore Delete: a
// pin covers a deleted repository's packs for at least that long.
func (c *collection) visitRecentRetirements(ctx context.Context, first, last uint64, visit func(identity string)) error {
	hasUnpin := false
	err := c.VisitRecentOperations(ctx, first, last, c.Policy.Grace, func(_ uint64, operation *repostate.Operation) {
		var inputs []string
		switch {
		case operation.Replace != nil:
			inputs = operation.Replace.Inputs
		case operation.Retire != nil:
			inputs = operation.Retire.Inputs
		case operation.Unpin != nil, operation.Unseal != nil: // An Unseal lets narrowed pins release the members of a cohort.
			hasUnpin = true
		}
		for _, key := range inputs {
			visit(keys.GetIdentity(key))
		}
	})
	if err != nil || !hasUnpin {
		return err
	}
	return c.visitUnpinnedPacks(ctx, visit)
}

const unpinnedPacksMagic, unpinnedPacksVersion = "PLUP", 1

// recordUnpinnedPacks precedes the release of pins in owner. An Unpin names no pack, so this record
// gives the packs and LFS prefixes that it frees their grace period, on which a running backup relies.
func (c *collection) recordUnpinnedPacks(ctx context.Context, owner lineage.SyncedRepository, pinIDs []uint64) error {
	pins := slices.DeleteFunc(slices.Clone(owner.State.Pins), func(pin repostate.Pin) bool { return !slices.Contains(pinIDs, pin.ID) })
	var data []byte
	for _, retained := range owner.State.Retained {
		if slices.ContainsFunc(pins, func(pin repostate.Pin) bool { return pin.Covers(retained) }) {
			data = fmt.Appendln(data, keys.GetIdentity(retained.Pack.Key))
		}
	}
	for _, file := range owner.State.RefFiles {
		if !file.IsLive() && slices.ContainsFunc(pins, file.IsNeededBy) {
			data = fmt.Appendln(data, keys.GetIdentity(file.Key))
		}
	}
	if len(data) == 0 || c.Policy.Grace == 0 || c.Policy.DryRun {
		return nil
	}
	data = frame.Encode(unpinnedPacksMagic, unpinnedPacksVersion, append([]byte("\n"), data...))
	key := keys.GetDerivedKey(owner.Name, keys.UnpinnedPacks, fmt.Sprintf("%x", sha256.Sum256(data)))
	return c.Store.Put(ctx, key, objstore.NewBody(data))
}

// visitUnpinnedPacks visits the keys.GetIdentity of each pack and LFS prefix that lost a pin within the grace period.
func (c *collection) visitUnpinnedPacks(ctx context.Context, visit func(identity string)) error {
	query := objstore.ListQuery{Prefix: keys.GetDerivedKey(c.Repository.Name, keys.UnpinnedPacks, "")}
	for info, err := range objstore.ListAll(ctx, c.Store, query) {
		if err != nil {
			return err
		}
		if job.HasElapsed(c.Policy.Grace, info.ModifiedAt, c.Clock.ReadTime()) {
			continue
		}
		data, err := c.Store.Get(ctx, info.Key, objstore.Range{})
		if err == nil {
			data, err = frame.DecodeContentAddressed(unpinnedPacksMagic, unpinnedPacksVersion, info.Key, data)
		}
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return fmt.Errorf("read %s, which is needed until its grace period ends: %w", info.Key, err)
		}
		for identity := range strings.FieldsSeq(string(data)) {
			visit(identity)
		}
	}
	return nil
}
