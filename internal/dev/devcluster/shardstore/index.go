package shardstore

import (
	"net/rpc"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// objectIndex routes each request for a key to the one shard that decides it.
type objectIndex struct {
	shards []*rpc.Client
	// spreadPrefix starts the names of the repositories whose keys are distributed over all shards.
	// Any other repository is on one shard, which answers its listings alone.
	spreadPrefix string
}

// findShard also reports whether the shard of key has all keys that start with key.
func (x *objectIndex) findShard(key string) (shard *rpc.Client, ownsPrefix bool) {
	if name, ok := keys.ParseRepository(key); ok && !strings.HasPrefix(string(name), x.spreadPrefix) {
		key, ownsPrefix = string(name), true
	}
	return x.shards[xxhash.Sum64String(key)%uint64(len(x.shards))], ownsPrefix
}

// getObject returns an Object without a key if key is absent.
func (x *objectIndex) getObject(key string) (object Object, err error) {
	shard, _ := x.findShard(key)
	err = shard.Call("Shard.GetObject", key, &object)
	return object, err
}

func (x *objectIndex) putObject(request PutRequest) (previous Object, err error) {
	shard, _ := x.findShard(request.Object.Key)
	err = shard.Call("Shard.PutObject", request, &previous)
	return previous, err
}

// deleteObjects passes the extents of the deleted objects to concurrent calls of releaseExtents.
func (x *objectIndex) deleteObjects(objectKeys []string, releaseExtents func([]Extent)) error {
	keysByShard := map[*rpc.Client][]string{}
	for _, key := range objectKeys {
		shard, _ := x.findShard(key)
		keysByShard[shard] = append(keysByShard[shard], key)
	}
	var group errgroup.Group
	for shard, shardKeys := range keysByShard {
		group.Go(func() error {
			var extents []Extent
			err := shard.Call("Shard.DeleteObjects", shardKeys, &extents)
			releaseExtents(extents)
			return err
		})
	}
	return group.Wait()
}

// listObjects first asks each shard for twice its share of the entries, and for all of them only if that omits some.
func (x *objectIndex) listObjects(request ListRequest) ([]Object, error) {
	const minShardLimit = 32
	shards := x.shards
	if shard, ownsPrefix := x.findShard(request.Prefix); ownsPrefix {
		shards = []*rpc.Client{shard}
	}
	shortRequest := request
	shortRequest.Limit = min(request.Limit, minShardLimit+2*request.Limit/len(shards))
	entries, isTruncated, err := mergeListings(shards, shortRequest)
	if err == nil && isTruncated && len(entries) < request.Limit {
		entries, _, err = mergeListings(shards, request)
	}
	return entries[:min(len(entries), request.Limit)], err
}

// mergeListings returns the union of one page of each shard, up to the first end of a full page.
func mergeListings(shards []*rpc.Client, request ListRequest) (entries []Object, isTruncated bool, err error) {
	pages := make([][]Object, len(shards))
	var group errgroup.Group
	for index, shard := range shards {
		group.Go(func() error { return shard.Call("Shard.ListObjects", request, &pages[index]) })
	}
	err = group.Wait()
	entries = slices.Concat(pages...)
	for _, page := range pages {
		if len(page) == request.Limit {
			entries, isTruncated = slices.DeleteFunc(entries, func(entry Object) bool { return entry.Key > page[len(page)-1].Key }), true
		}
	}
	slices.SortFunc(entries, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return slices.CompactFunc(entries, func(a, b Object) bool { return a.Key == b.Key }), isTruncated, err
}
