package objstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// ErrUnsuitable reports that a store lacks a guarantee that packlog relies on.
var ErrUnsuitable = errors.New("unsuitable object store")

const (
	probeTimeFormat = "20060102T150405"
	probeDirectory  = "probe/"
	probeRacerCount = 4
	// extraRaceCount detects a MinIO with several pools, on which about one race in three has two winners.
	extraRaceCount = 32
	// maxConcurrentRaces keeps a fleet that starts at once from overloading MinIO until its requests time out.
	maxConcurrentRaces = 4
	// abandonedProbeAge is the age at which the objects of a crashed probe are deleted.
	abandonedProbeAge = 24 * time.Hour
)

// Probe checks that store enforces put-if-absent under concurrency, lists new
// keys and directories in order, and reports absent keys as such. It takes four round trips and
// about twenty requests, more on MinIO, and deletes what it wrote.
func Probe(ctx context.Context, store Store) error {
	// A hedge could create a key again after its deletion.
	ctx = DisableHedging(ctx)
	prefix := NewProbeKeyPrefix()
	// A store that walks a directory tree lists b/c before b-c, or the directory b/ before b-a/.
	keys := []string{prefix + "b-a/c", prefix + "b-c", prefix + "b/c"}
	if err := checkAbsentKey(ctx, store, keys[0]); err != nil {
		return err
	}
	abandonedKeys, err := checkWrites(ctx, store, prefix, keys)
	if deleteErr := store.Delete(ctx, append(keys, abandonedKeys...)...); err == nil && deleteErr != nil {
		return fmt.Errorf("probe DELETE: %w", deleteErr)
	}
	return err
}

// NewProbeKeyPrefix returns an unused prefix for temporary objects. A later
// Probe deletes those that are abandoned.
func NewProbeKeyPrefix() string {
	return probeDirectory + time.Now().UTC().Format(probeTimeFormat) + "-" + rand.Text() + "-"
}

func checkAbsentKey(ctx context.Context, store Store, key string) error {
	switch _, err := store.Get(ctx, key, Range{}); {
	case err == nil:
		return fmt.Errorf("%w: GET of the absent key %s succeeded", ErrUnsuitable, key)
	case errors.Is(err, ErrNotFound):
		return nil
	default:
		return fmt.Errorf("probe GET of an absent key, which must return 404 NoSuchKey: %w", err)
	}
}

// checkWrites also returns a few keys that crashed probes have left.
func checkWrites(ctx context.Context, store Store, prefix string, keys []string) (abandonedKeys []string, err error) {
	var group errgroup.Group
	winners := make([][]byte, len(keys))
	for index, key := range keys {
		group.Go(func() (err error) {
			winners[index], err = raceCreates(ctx, store, key)
			return err
		})
	}
	var oldestPage ListPage
	group.Go(func() (err error) {
		if oldestPage, err = listOldestProbeObjects(ctx, store); err == nil && store.GetProfile().MayOmitKeys {
			err = checkRaces(ctx, store, extraRaceCount)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var storeTime time.Time
	group.Go(func() (err error) {
		storeTime, err = checkListing(ctx, store, ListQuery{Prefix: prefix, StartAfter: keys[0]}, keys[1:])
		return err
	})
	group.Go(func() error { return checkDirectoryOrder(ctx, store, prefix, []string{prefix + "b-a/", prefix + "b/"}) })
	group.Go(func() error { return checkExistingKey(ctx, store, keys[0]) })
	for index, key := range keys {
		group.Go(func() error { return checkContent(ctx, store, key, winners[index]) })
	}
	err = group.Wait()
	return selectAbandonedKeys(oldestPage.Objects, storeTime), err
}

// checkRaces races the writes of raceCount new keys, and deletes them.
func checkRaces(ctx context.Context, store Store, raceCount int) error {
	keys, err := raceNewKeys(ctx, store, raceCount)
	return errors.Join(err, store.Delete(ctx, keys...))
}

// raceNewKeys returns the keys that the caller must delete, also with an error.
func raceNewKeys(ctx context.Context, store Store, raceCount int) ([]string, error) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRaces)
	prefix, keys := NewProbeKeyPrefix(), make([]string, raceCount)
	for index := range keys {
		keys[index] = fmt.Sprint(prefix, index)
		group.Go(func() error {
			_, err := raceCreates(ctx, store, keys[index])
			return err
		})
	}
	return keys, group.Wait()
}

// raceCreates returns the data of the Create that succeeded. That is nil if the
// winner was retried and saw its own write.
func raceCreates(ctx context.Context, store Store, key string) ([]byte, error) {
	var group errgroup.Group
	winners := make(chan []byte, probeRacerCount)
	for racer := range probeRacerCount {
		group.Go(func() error {
			data := fmt.Appendf(nil, "racer %d", racer)
			err := store.Create(ctx, key, data)
			if err == nil {
				winners <- data
			} else if !errors.Is(err, ErrExists) {
				return fmt.Errorf("probe PUT with If-None-Match: %w", err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	close(winners)
	if len(winners) > 1 {
		return nil, fmt.Errorf("%w: put-if-absent is not enforced: %d of %d concurrent PUTs of one key with If-None-Match succeeded",
			ErrUnsuitable, len(winners), probeRacerCount)
	}
	return <-winners, nil
}

func checkExistingKey(ctx context.Context, store Store, key string) error {
	switch err := store.Create(ctx, key, []byte("overwrite")); {
	case err == nil:
		return fmt.Errorf("%w: put-if-absent is not enforced: PUT with If-None-Match overwrote %s", ErrUnsuitable, key)
	case errors.Is(err, ErrExists):
		return nil
	default:
		return fmt.Errorf("probe PUT of an existing key: %w", err)
	}
}

func checkContent(ctx context.Context, store Store, key string, expected []byte) error {
	switch data, err := store.Get(ctx, key, Range{}); {
	case errors.Is(err, ErrNotFound):
		return fmt.Errorf("%w: GET does not find %s after its PUT", ErrUnsuitable, key)
	case err != nil:
		return fmt.Errorf("probe GET: %w", err)
	case expected != nil && !bytes.Equal(data, expected):
		return fmt.Errorf("%w: %s holds %q, but the successful PUT wrote %q", ErrUnsuitable, key, data, expected)
	default:
		return nil
	}
}

// checkListing returns the time at which the store wrote the listed keys.
func checkListing(ctx context.Context, store Store, query ListQuery, expected []string) (storeTime time.Time, err error) {
	var listed []string
	for object, err := range ListAll(ctx, store, query) {
		if err != nil {
			return time.Time{}, fmt.Errorf("probe LIST: %w", err)
		}
		listed, storeTime = append(listed, object.Key), object.ModifiedAt
	}
	// A file-backed store may list a key twice while a hedged PUT replaces it.
	if !slices.Equal(slices.Compact(listed), expected) {
		return time.Time{}, fmt.Errorf("%w: LIST must be in byte order, also across \"/\", and consistent and honor start-after: listed %q, expected %q", ErrUnsuitable, listed, expected)
	}
	return storeTime, nil
}

// checkDirectoryOrder tests what the pages of the repository list rely on.
func checkDirectoryOrder(ctx context.Context, store Store, prefix string, expected []string) error {
	var listed []string
	for page, err := range ListPages(ctx, store, ListQuery{Prefix: prefix, GroupByDirectory: true}) {
		if err != nil {
			return fmt.Errorf("probe LIST with a delimiter: %w", err)
		}
		listed = append(listed, page.Directories...)
	}
	if !slices.Equal(listed, expected) {
		return fmt.Errorf("%w: LIST with a delimiter must return common prefixes in byte order: listed %q, expected %q", ErrUnsuitable, listed, expected)
	}
	return nil
}

func listOldestProbeObjects(ctx context.Context, store Store) (ListPage, error) {
	// The first digit of the year excludes conditionCheckKey, which a store may fail to list.
	page, err := store.List(ctx, ListQuery{Prefix: probeDirectory + "2", MaxKeys: 16})
	if err != nil {
		return ListPage{}, fmt.Errorf("probe LIST: %w", err)
	}
	return page, nil
}

// selectAbandonedKeys uses only the store's clock. With a system clock that is a
// day ahead, the objects of every running probe would count as abandoned.
func selectAbandonedKeys(objects []ObjectInfo, storeTime time.Time) (keys []string) {
	for _, object := range objects {
		timestamp, _, _ := strings.Cut(strings.TrimPrefix(object.Key, probeDirectory), "-")
		// A key without the timestamp belongs to another program.
		if _, err := time.Parse(probeTimeFormat, timestamp); err == nil && storeTime.Sub(object.ModifiedAt) > abandonedProbeAge {
			keys = append(keys, object.Key)
		}
	}
	return keys
}
