package tenant

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// copiedFiles holds the stored files that a fork, a transfer or a restore brings into a namespace, which may have them already.
type copiedFiles struct {
	// source is the repository that has packs.
	source     reponame.Name
	packs      []*repostate.Pack
	lfsObjects []repostate.LFSObject
}

func newCopy(source reponame.Name, packs []*repostate.Pack, lfsObjects []repostate.LFSObject) usageChange {
	return usageChange{isWrite: true, needsQuota: true, byteCount: sumSizes(packs, lfsObjects), copied: &copiedFiles{source, packs, lfsObjects}}
}

// countAddedBytes returns change.byteCount without the copied files that the last measurement of namespace has counted. After a failed read it subtracts nothing.
func (m Meter) countAddedBytes(ctx context.Context, namespace string, change usageChange) int64 {
	if change.copied == nil || change.byteCount == 0 {
		return change.byteCount
	}
	table, err := readCached[usageTable](ctx, m.Store, keys.GetUsageTableKey(namespace), tableMagic)
	if err != nil || len(table.FileSets) == 0 {
		return change.byteCount
	}
	files, err := listPackFiles(ctx, m.Store, m.OpenRepository(change.copied.source), change.copied.packs)
	if err != nil {
		return change.byteCount
	}
	for _, lfsObject := range change.copied.lfsObjects {
		files = append(files, newLFSFile(lfsObject))
	}
	countedBytes := table.sumUsage().Bytes
	table.addFileSet(files)
	return table.sumUsage().Bytes - countedBytes
}
