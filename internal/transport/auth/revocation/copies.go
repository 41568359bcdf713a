package revocation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// On a store that may overwrite, a late write can replace any revision. So a writer also stores its list under the hash of its
// content, which no other list has, and deletes only copies that this one includes. Readers apply the union of all copies.

// copiesPrefix sorts after every revision.
const copiesPrefix = keys.RevocationsRoot + "hashed/"

// readCopies returns the stored copies by key, and reads only those that known lacks. It skips a damaged one.
func readCopies(ctx context.Context, store objstore.Store, known map[string]List) (map[string]List, error) {
	copies, isAbsent := map[string]List{}, map[string]bool{}
	for isComplete := !store.GetProfile().MayOverwrite; !isComplete; {
		isComplete = true
		for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: copiesPrefix}) {
			if err != nil {
				return nil, err
			}
			list, isKnown := known[info.Key]
			if !isKnown {
				list, err = readCopy(ctx, store, info.Key)
			}
			switch {
			case err == nil:
				copies[info.Key] = list
			case errors.Is(err, objstore.ErrNotFound): // The next listing has the copy that includes it.
				isComplete, isAbsent[info.Key] = isComplete && isAbsent[info.Key], true
			case !errors.Is(err, objstore.ErrCorrupt):
				return nil, err
			}
		}
	}
	return copies, nil
}

func readCopy(ctx context.Context, store objstore.Store, key string) (List, error) {
	data, err := objstore.CorruptionCheck{Store: store}.TryGet(ctx, key, objstore.Range{})
	if err != nil {
		return List{}, err
	}
	list, err := decodeList(data)
	if err != nil {
		return List{}, fmt.Errorf("%w: %w", objstore.ErrCorrupt, err)
	}
	return list, nil
}

// replaceCopies stores data, a list that includes mergedCopies, and then deletes those.
func replaceCopies(ctx context.Context, store objstore.Store, data []byte, mergedCopies map[string]List) error {
	if !store.GetProfile().MayOverwrite {
		return nil
	}
	key := fmt.Sprintf("%s%x", copiesPrefix, sha256.Sum256(data))
	if err := store.Put(objstore.DisableHedging(ctx), key, objstore.NewBody(data)); err != nil {
		return err
	}
	mergedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(mergedCopies)), func(merged string) bool { return merged == key })
	_ = store.Delete(ctx, mergedKeys...) // The next writer deletes what remains.
	return nil
}
