package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// checkRecentFiles hashes the files that became live within MaxLag, and drafts their names again if one is corrupt.
// A rollback would not reach an older one, so reading those is left to `packlog verify`.
func (p *planner) checkRecentFiles(ctx context.Context) error {
	var names []reponame.Name
	for name, slotTime := range p.slotTimes {
		if !p.exceedsMaxLag(slotTime) {
			names = append(names, name)
		}
	}
	p.reportProgress("reading the recent packs of %d names", len(names))
	var mutex sync.Mutex
	sizes := make(map[string]int64)
	err := runConcurrently(ctx, p.Concurrency, names, func(ctx context.Context, name reponame.Name) error {
		recent, err := p.listRecentFiles(ctx, name)
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(sizes, recent)
		return err
	})
	if err != nil {
		return err
	}
	engine, hasNewDamage := transfer.NewEngine(transfer.Options{}), false
	err = runConcurrently(ctx, p.Concurrency, slices.Collect(maps.Keys(sizes)), func(ctx context.Context, key string) error {
		err := engine.CheckObject(ctx, p.Store, transfer.NewObject(key, sizes[key]))
		if !transfer.IsLost(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		p.inventory.damagedKeys.Store(key, true)
		hasNewDamage = true
		return nil
	})
	if err != nil || !hasNewDamage {
		return err
	}
	return p.draftNames(ctx, names)
}

// listRecentFiles returns, by key, the sizes of the stored files that became live in name within MaxLag.
func (p *planner) listRecentFiles(ctx context.Context, name reponame.Name) (map[string]int64, error) {
	if d := p.drafts[name]; d != nil && d.isDamaged() {
		return nil, nil
	}
	listed, err := p.listLog(ctx, name)
	if err != nil {
		return nil, err
	}
	replayed, err := p.replayLog(ctx, listed, listed.getLastSlot(), nil)
	if err != nil {
		return nil, err
	}
	sizes := make(map[string]int64)
	for key, addedAt := range replayed.keyTimes {
		if p.exceedsMaxLag(addedAt.ToTime()) {
			continue
		}
		if info, isListed, err := p.inventory.findContent(ctx, listed, key); err != nil {
			return nil, err
		} else if isListed {
			sizes[key] = info.Size
		}
	}
	return sizes, nil
}
