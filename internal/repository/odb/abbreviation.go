package odb

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/routing"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// MinAbbreviationLength is the fewest digits of an ID that git prints by default. They match 16 keys of a lookup table.
const MinAbbreviationLength = 7

// ExpandAbbreviation returns the commits and tags whose IDs start with abbreviation,
// which must have at least MinAbbreviationLength lowercase hexadecimal digits.
func (s *View) ExpandAbbreviation(ctx context.Context, abbreviation string) ([]object.ID, error) {
	return RetryWithResult(ctx, s, func(reader *packreader.Reader) (ids []object.ID, _ error) {
		searches := listKeySearches(reader, abbreviation)
		err := reader.Blocks.RunBatch(ctx, len(searches), func(access *blockcache.Access, index int) error {
			stored, err := reader.OpenPack(searches[index].ordinal)
			if err != nil {
				return err
			}
			_, _, err = stored.FindPosition(access, searches[index].key, stored.ObjectCount, func(position uint32) (bool, error) {
				var row storedpack.Row
				err := stored.ReadRow(access, position, &row)
				if err == nil && matchesAbbreviation(&row, abbreviation) {
					ids = append(ids, row.GetID())
				}
				return false, err
			})
			return err
		})
		if err != nil {
			return nil, err
		}
		covered, err := expandInCoveredPacks(ctx, reader, abbreviation)
		return object.SortIDs(append(ids, covered...)), err
	})
}

func matchesAbbreviation(row *storedpack.Row, abbreviation string) bool {
	return (row.Type == object.TypeCommit || row.Type == object.TypeTag) && strings.HasPrefix(row.GetID().String(), abbreviation)
}

func expandInCoveredPacks(ctx context.Context, reader *packreader.Reader, abbreviation string) (ids []object.ID, _ error) {
	runs := slices.Collect(reader.Packs.IterateCovered())
	first, last := routing.GetAbbreviationRange(abbreviation)
	err := reader.Blocks.RunBatch(ctx, len(runs), func(access *blockcache.Access, index int) (rowErr error) {
		err := reader.Locator.VisitRouted(access, runs[index], routing.Commits, first, last, func(ordinal int, position uint32) bool {
			var row storedpack.Row
			stored, err := reader.OpenPack(ordinal)
			if err == nil {
				err = stored.ReadRow(access, position, &row)
			}
			if err == nil && matchesAbbreviation(&row, abbreviation) {
				ids = append(ids, row.GetID())
			}
			rowErr = cmp.Or(rowErr, err)
			return true
		})
		return cmp.Or(err, rowErr)
	})
	return ids, err
}

// keySearch is the search for key in the pack at ordinal.
type keySearch struct {
	key     uint32
	ordinal int
}

func listKeySearches(reader *packreader.Reader, abbreviation string) (searches []keySearch) {
	const keyLength = 2 * storedpack.KeySize
	firstKey, _ := strconv.ParseUint((abbreviation + "0")[:keyLength], 16, 32)
	lastKey, _ := strconv.ParseUint((abbreviation + "f")[:keyLength], 16, 32)
	for key := firstKey; key <= lastKey; key++ {
		reader.Packs.VisitCandidates(uint32(key), func(ordinal int, _ bool) bool {
			searches = append(searches, keySearch{uint32(key), ordinal})
			return true
		})
	}
	return searches
}
