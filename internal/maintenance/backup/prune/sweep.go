package prune

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// keptEntry is an entry of the kept snapshot with the given number, and possibly of others.
type keptEntry struct {
	archive.Entry
	snapshotNumber uint64
}

// keptEntries holds the entries of one repository by their manifests.
type keptEntries map[archive.BlobRef]keptEntry

// sweepShard deletes the garbage of the repositories in the range of a shard of the newest snapshot.
// No blob is shared between repositories, so it needs nothing outside that range.
func (p *pruner) sweepShard(ctx context.Context, shard archive.Shard) error {
	defer p.Progress.RepositoryCount.Add(shard.Totals.RepositoryCount)
	entriesByName, err := p.loadKeptEntries(ctx, shard.Range)
	if err != nil {
		return err
	}
	candidates := make(map[reponame.Name][]objstore.ObjectInfo)
	for info, err := range shard.Range.ListObjects(ctx, p.backup.Store, archive.DataRoot, "") {
		if err != nil {
			return err
		}
		if name, ok := keys.ParseRepository(info.Key); ok && p.isCandidate(info.Key) {
			candidates[name] = append(candidates[name], info)
		}
	}
	listGarbage := func(ctx context.Context, name reponame.Name) ([]objstore.ObjectInfo, error) {
		unused, err := p.listUnusedBlobs(ctx, entriesByName[name], candidates[name])
		return unused, p.problems.AddLoss(name, err)
	}
	garbage, err := parallel.Map(ctx, p.Repositories, slices.Collect(maps.Keys(candidates)), listGarbage)
	if err != nil {
		return err
	}
	return p.deleteBlobs(ctx, slices.Concat(garbage...))
}

// loadKeptEntries omits an entry that a later segment replaces in every kept snapshot that has it.
func (p *pruner) loadKeptEntries(ctx context.Context, names archive.NameRange) (map[reponame.Name]keptEntries, error) {
	entriesByName, segments := make(map[reponame.Name]keptEntries), make(map[archive.BlobRef][]archive.Entry)
	for _, shard := range p.keptShards {
		if !shard.Range.Overlaps(names) {
			continue
		}
		isReplaced := make(map[reponame.Name]bool)
		for _, segment := range slices.Backward(shard.Segments) {
			if segments[segment.Blob] == nil {
				var err error
				if segments[segment.Blob], err = p.backup.ReadSegment(ctx, segment); err != nil {
					return nil, p.backup.ExplainLoss(ctx, shard.snapshotNumber, err)
				}
			}
			for _, entry := range segments[segment.Blob] {
				if entriesByName[entry.Name] == nil {
					entriesByName[entry.Name] = keptEntries{}
				}
				if !isReplaced[entry.Name] {
					entriesByName[entry.Name][entry.Manifest] = keptEntry{entry, shard.snapshotNumber}
				}
				isReplaced[entry.Name] = true
			}
		}
	}
	return entriesByName, nil
}

// listUnusedBlobs returns those of the listed blobs of one repository that none of its entries uses.
func (p *pruner) listUnusedBlobs(ctx context.Context, entries keptEntries, listed []objstore.ObjectInfo) ([]objstore.ObjectInfo, error) {
	listedSize := int64(0)
	for _, info := range listed {
		listedSize += info.Size
	}
	isUsed := make(map[string]bool)
	for _, entry := range entries {
		if entry.BlobCount == len(listed) && entry.ByteCount == listedSize {
			return nil, nil // So an idle repository costs no request.
		}
		directory := p.backup.OpenRepository(entry.Name)
		manifest, err := directory.ReadManifest(ctx, entry.Entry)
		if err != nil {
			return nil, p.backup.ExplainLoss(ctx, entry.snapshotNumber, err)
		}
		for _, ref := range append(manifest.ListBlobs(), entry.Manifest) {
			isUsed[directory.GetKey(ref)] = true
		}
	}
	return slices.DeleteFunc(listed, func(info objstore.ObjectInfo) bool { return isUsed[info.Key] }), nil
}
