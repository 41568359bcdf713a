package maintenance

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const unpinnedPacksMagic, unpinnedPacksVersion = "PLUP", 1

// recordUnpinnedPacks precedes the release of pins in owner. An Unpin names no pack, so this record
// gives the packs and LFS prefixes that it frees their grace period, on which a running backup relies.
func (c *collection) recordUnpinnedPacks(ctx context.Context, owner syncedRepository, pinIDs []uint64) error {
	pins := slices.DeleteFunc(slices.Clone(owner.state.Pins), func(pin repostate.Pin) bool { return !slices.Contains(pinIDs, pin.ID) })
	var data []byte
	for _, retained := range owner.state.Retained {
		if slices.ContainsFunc(pins, func(pin repostate.Pin) bool { return pin.Covers(retained) }) {
			data = fmt.Appendln(data, keys.GetIdentity(retained.Pack.Key))
		}
	}
	if len(data) == 0 || c.policy.Grace == 0 || c.policy.DryRun {
		return nil
	}
	data = frame.Encode(unpinnedPacksMagic, unpinnedPacksVersion, append([]byte("\n"), data...))
	key := keys.GetDerivedKey(owner.Name, keys.UnpinnedPacks, fmt.Sprintf("%x", sha256.Sum256(data)))
	return c.options.Store.Put(ctx, key, objstore.NewBody(data))
}

// visitUnpinnedPacks visits the keys.GetIdentity of each pack and LFS prefix that lost a pin within the grace period.
func (c *collection) visitUnpinnedPacks(ctx context.Context, visit func(identity string)) error {
	query := objstore.ListQuery{Prefix: keys.GetDerivedKey(c.repository.Name, keys.UnpinnedPacks, "")}
	for info, err := range objstore.ListAll(ctx, c.options.Store, query) {
		if err != nil {
			return err
		}
		if hasElapsed(c.policy.Grace, info.ModifiedAt, c.readTime()) {
			continue
		}
		data, err := c.options.Store.Get(ctx, info.Key, objstore.Range{})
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
