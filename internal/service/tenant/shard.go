package tenant

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	shardMagic, shardVersion = "PLNS", 1
	shardCount               = 256
	maxConcurrentShards      = 16
)

// errShardLost reports a shard that the Index names, and of which no version is stored.
var errShardLost = errors.New("the settings of some namespaces are lost")

func newShardLostError(shard uint8) error {
	return fmt.Errorf("%w: no key is stored under %s; copy that prefix from a replica, or run 'packlog namespace set', which resets the other namespaces of that shard to the defaults",
		errShardLost, keys.GetSettingsPrefix(shard))
}

// readShard returns the content of version, which may be zero. A writer deletes the versions that it has
// replaced, so an absent one stands for the newest that is stored. It fails with errShardLost if none is.
func readShard(ctx context.Context, store objstore.Store, shard uint8, version ShardVersion) (SettingsByNamespace, error) {
	if version.Generation == 0 {
		return SettingsByNamespace{}, nil
	} else if store.GetProfile().MayOverwrite {
		return mergeVersions(ctx, store, shard)
	}
	for isAbsent := map[ShardVersion]bool{}; version.Generation > 0; {
		if content, err := readVersion(ctx, store, shard, version); !errors.Is(err, objstore.ErrNotFound) {
			return content, err
		}
		isAbsent[version] = true
		versions, err := listVersions(ctx, store, shard)
		if err != nil {
			return nil, err
		}
		version = getNewestVersion(slices.DeleteFunc(versions, func(listed ShardVersion) bool { return isAbsent[listed] }))
	}
	return nil, newShardLostError(shard)
}

// mergeVersions is readShard for a store on which two writers can each commit a successor of one version.
func mergeVersions(ctx context.Context, store objstore.Store, shard uint8) (SettingsByNamespace, error) {
	merged, isRead, isStored := SettingsByNamespace{}, map[ShardVersion]bool{}, false
	for isComplete := false; !isComplete; {
		versions, err := listVersions(ctx, store, shard)
		if err != nil {
			return nil, err
		}
		isComplete = true
		for _, version := range slices.DeleteFunc(versions, func(listed ShardVersion) bool { return isRead[listed] }) {
			content, err := readVersion(ctx, store, shard, version)
			if isRead[version] = true; errors.Is(err, objstore.ErrNotFound) { // The next listing has the version that includes it.
				isComplete = false
			} else if err != nil {
				return nil, err
			}
			isStored = isStored || err == nil
			merged.addLaterSettings(content)
		}
	}
	if !isStored {
		return nil, newShardLostError(shard)
	}
	return merged, nil
}

func readVersion(ctx context.Context, store objstore.Store, shard uint8, version ShardVersion) (SettingsByNamespace, error) {
	key, content := version.getKey(shard), SettingsByNamespace{}
	data, err := store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return nil, fmt.Errorf("read the settings of namespaces: %w", err)
	}
	_, body, err := frame.Decode(shardMagic, shardVersion, shardVersion, data)
	if err == nil {
		err = json.Unmarshal(body, &content)
	}
	if err != nil {
		return nil, fmt.Errorf("the settings in %s are unreadable: %w; delete that key, and set the settings of its namespaces again", key, err)
	}
	return content, nil
}

// listVersions returns the stored versions of shard, oldest first.
func listVersions(ctx context.Context, store objstore.Store, shard uint8) (versions []ShardVersion, _ error) {
	for info, err := range objstore.ListAll(ctx, objstore.ConfirmListings(store), objstore.ListQuery{Prefix: keys.GetSettingsPrefix(shard)}) {
		if err != nil {
			return nil, fmt.Errorf("list the settings of namespaces: %w", err)
		}
		if _, generation, nonce, ok := keys.ParseSettingsKey(info.Key); ok {
			versions = append(versions, ShardVersion{generation, nonce})
		}
	}
	return versions, nil
}

func getNewestVersion(versions []ShardVersion) ShardVersion {
	if len(versions) == 0 {
		return ShardVersion{}
	}
	return versions[len(versions)-1]
}

// shardUpdate is a stored version that no Index names yet.
type shardUpdate struct {
	shard   uint8
	version ShardVersion
	// replacedKeys was listed after the Index was read. If that is still the newest when the update commits, no other writer can commit one of them.
	replacedKeys []string
	// replacesLostShard means that the Index named a version of shard, and none was stored.
	replacesLostShard bool
}

// prepareShard stores the content of shard in index as modify leaves it. It returns nil if modify reports no change, unless the shard is lost.
func prepareShard(ctx context.Context, store objstore.Store, index Index, shard uint8, modify func(SettingsByNamespace) (isChanged bool, _ error)) (*shardUpdate, error) {
	versions, err := listVersions(ctx, store, shard)
	if err != nil {
		return nil, err
	}
	var content SettingsByNamespace
	if store.GetProfile().MayOverwrite { // Another writer may commit a listed version too.
		content, err = mergeVersions(ctx, store, shard)
	} else {
		content, err = readShard(ctx, store, shard, index[shard])
	}
	isLost := errors.Is(err, errShardLost) && index[shard].Generation > 0
	if errors.Is(err, errShardLost) {
		content = SettingsByNamespace{}
	} else if err != nil {
		return nil, err
	}
	// On such a store, the change may have been read from an earlier attempt that no Index names.
	if isChanged, err := modify(content); err != nil || !isChanged && !isLost && (!store.GetProfile().MayOverwrite || getNewestVersion(versions) == index[shard]) {
		return nil, err
	}
	generation := max(index[shard].Generation, getNewestVersion(versions).Generation) + 1
	update := &shardUpdate{shard: shard, version: ShardVersion{generation, rand.Uint32()}, replacesLostShard: isLost}
	for _, replaced := range versions {
		update.replacedKeys = append(update.replacedKeys, replaced.getKey(shard))
	}
	body, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	return update, store.Put(ctx, update.version.getKey(shard), objstore.NewBody(frame.Encode(shardMagic, shardVersion, body)))
}

// IndexUpdater stores the result of update as the successor of the Index that it passed. It calls update again after it has lost a race.
type IndexUpdater func(ctx context.Context, update func(Index) (Index, error)) error

// updateShards commits the changes of modify to shards. A crash before the update of the Index changes nothing.
func updateShards(ctx context.Context, store objstore.Store, updateIndex IndexUpdater, shards []uint8, modify func(uint8, SettingsByNamespace) (bool, error)) (hasReplacedLostShard bool, _ error) {
	var replacedKeys []string
	err := updateIndex(ctx, func(index Index) (Index, error) {
		updates, err := parallel.Map(ctx, parallel.NewPool(maxConcurrentShards), shards, func(ctx context.Context, shard uint8) (*shardUpdate, error) {
			return prepareShard(ctx, store, index, shard, func(content SettingsByNamespace) (bool, error) { return modify(shard, content) })
		})
		if err != nil {
			return nil, err
		}
		changed := Index{}
		replacedKeys, hasReplacedLostShard = nil, false
		for _, update := range updates {
			if update != nil {
				changed[update.shard], replacedKeys = update.version, append(replacedKeys, update.replacedKeys...)
				hasReplacedLostShard = hasReplacedLostShard || update.replacesLostShard
			}
		}
		if len(changed) == 0 {
			return nil, errUnchanged
		}
		return index.MergeWith(changed), nil
	})
	if errors.Is(err, errUnchanged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for batch := range slices.Chunk(replacedKeys, objstore.MaxPageKeys) {
		_ = store.Delete(ctx, batch...) // The next update of a shard deletes what remains.
	}
	return hasReplacedLostShard, nil
}

// ExportSettings returns the settings of every namespace in index. With an error, it returns those of the readable shards.
func ExportSettings(ctx context.Context, store objstore.Store, index Index) (SettingsByNamespace, error) {
	var readErrors [shardCount]error
	shards, err := parallel.Map(ctx, parallel.NewPool(maxConcurrentShards), slices.Collect(maps.Keys(index)), func(ctx context.Context, shard uint8) (content SettingsByNamespace, _ error) {
		content, readErrors[shard] = readShard(ctx, store, shard, index[shard])
		return content, nil
	})
	exported := SettingsByNamespace{}
	for _, content := range shards {
		maps.Copy(exported, content)
	}
	return exported, cmp.Or(err, errors.Join(readErrors[:]...))
}

// ImportSettings stores those of imported that are later than the stored settings of their namespace. A backup has
// no receipts, so a webhook gets the events from its first import on, and not the earlier ones again.
func ImportSettings(ctx context.Context, store objstore.Store, clock *objstore.Clock, updateIndex IndexUpdater, imported SettingsByNamespace) error {
	importedByShard := map[uint8]SettingsByNamespace{}
	for namespace, settings := range imported {
		if importedByShard[getShard(namespace)] == nil {
			importedByShard[getShard(namespace)] = SettingsByNamespace{}
		}
		importedByShard[getShard(namespace)][namespace] = settings
	}
	if len(imported) == 0 {
		return nil
	}
	_, err := updateShards(ctx, store, updateIndex, slices.Collect(maps.Keys(importedByShard)), func(shard uint8, content SettingsByNamespace) (bool, error) {
		added := SettingsByNamespace{}
		for namespace, settings := range importedByShard[shard] {
			if start := cmp.Or(content[namespace].Webhook.Since, GetSubscriptionStart(clock)); settings.Webhook.URL != "" && start.After(settings.Webhook.Since) {
				settings.Webhook.Since = start
			}
			added[namespace] = settings
		}
		return content.addLaterSettings(added), nil
	})
	return err
}
