package revocation

import (
	"cmp"
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// ExportList returns every entry that store holds and the settings of its namespaces, or nothing if it has none. Backups keep the result.
// If only settings are unreadable, it returns the list without them, and their error.
func ExportList(ctx context.Context, store objstore.Store) ([]byte, error) {
	list, err := readList(ctx, store)
	if err != nil {
		return nil, err
	}
	settings, settingsErr := tenant.ExportSettings(ctx, store, list.getSettingsIndex())
	entries := list.mergeCopies()
	if len(entries)+len(settings) == 0 {
		return nil, settingsErr
	}
	exported, err := encodeList(List{Version: cmp.Or(list.Version, formatVersion), Entries: entries, Settings: settings})
	if err != nil {
		return nil, err
	}
	return exported, settingsErr
}

// NewListImporter returns a function that adds to store the entries in a result of ExportList that it neither covers nor has replaced, and the
// later settings. That does not raise the format version, so the release that wrote a bucket can serve its restore. clock is that of store.
func NewListImporter(clock *objstore.Clock) func(ctx context.Context, store objstore.Store, exported []byte) error {
	return func(ctx context.Context, store objstore.Store, exported []byte) error {
		return importList(ctx, store, clock, exported)
	}
}

func importList(ctx context.Context, store objstore.Store, clock *objstore.Clock, exported []byte) error {
	if len(exported) == 0 {
		return nil
	}
	imported, err := decodeList(exported)
	if err != nil {
		return fmt.Errorf("decode the exported revocation list: %w", err)
	}
	updateIndex := func(ctx context.Context, update func(tenant.Index) (tenant.Index, error)) error {
		return updateSettingsIndex(ctx, store, update)
	}
	if err := tenant.ImportSettings(ctx, store, clock, updateIndex, imported.Settings); err != nil {
		return err
	}
	if stored, err := readList(ctx, store); err != nil || len(stored.Entries.selectUncovered(imported.Entries)) == 0 {
		return err
	}
	return storeRevision(ctx, store, imported.Version, func(next *List) error {
		next.Entries = next.Entries.mergeWith(imported.Entries)
		return nil
	})
}
