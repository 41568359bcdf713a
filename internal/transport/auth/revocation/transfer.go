package revocation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// ExportList returns every entry that store holds, or nothing if it has none. Backups keep the result.
func ExportList(ctx context.Context, store objstore.Store) ([]byte, error) {
	list, err := readNewestList(ctx, store, List{})
	if err != nil || len(list.Entries) == 0 {
		return nil, err
	}
	return encodeList(List{Version: formatVersion, Entries: list.Entries})
}

// ImportList adds to store the entries in a result of ExportList that it neither covers nor has replaced.
func ImportList(ctx context.Context, store objstore.Store, exported []byte) error {
	if len(exported) == 0 {
		return nil
	}
	imported, err := decodeList(exported, 0)
	if err != nil {
		return fmt.Errorf("decode the exported revocation list: %w", err)
	}
	for {
		newest, err := readNewestList(ctx, store, List{})
		if err != nil {
			return err
		}
		union := newest.buildUnion(newest.withLostEntries(imported.storedEntries).lostEntries)
		if maps.EqualFunc(union.Entries, newest.Entries, hasSamePeriod) {
			return nil
		}
		data, err := encodeList(union)
		if err == nil {
			_, err = objstore.CreateOrCompare(ctx, store, keys.GetRevocationKey(newest.Revision+1), data)
		}
		if err != nil {
			return err
		}
	}
}

func hasSamePeriod(left, right Entry) bool {
	return left.RevokedAt.Equal(right.RevokedAt) && left.ExpiresAt.Equal(right.ExpiresAt)
}

// buildUnion returns the next revision, with the entries of groups added in the order of their times.
func (l List) buildUnion(groups map[Target][]Entry) List {
	union := List{Version: formatVersion, Revision: l.Revision + 1, Entries: map[Target]Entry{}}
	for key, entry := range l.Entries {
		if groups[Target(strings.TrimRight(string(key), earlierEntrySuffix))] == nil {
			union.Entries[key] = entry
		}
	}
	for target, group := range groups {
		entries := slices.Concat(l.storedEntries[target], group)
		slices.SortStableFunc(entries, func(left, right Entry) int { return left.RevokedAt.Compare(right.RevokedAt) })
		var replayed List
		for _, entry := range entries {
			replayed = replayed.buildSuccessor(target, entry)
		}
		maps.Copy(union.Entries, replayed.Entries)
	}
	return union
}
