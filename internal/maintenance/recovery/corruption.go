package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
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
	engine, hasNewDamage, unreadableKeys := transfer.NewEngine(transfer.Options{}), false, []string(nil)
	err = runConcurrently(ctx, p.Concurrency, slices.Collect(maps.Keys(sizes)), func(ctx context.Context, key string) error {
		err := engine.CheckObject(ctx, p.Store, transfer.NewObject(key, sizes[key]))
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isUnreadable(err):
			unreadableKeys = append(unreadableKeys, key)
		case transfer.IsLost(err):
			p.inventory.damagedKeys.Store(key, true)
			hasNewDamage = true
		default:
			return err
		}
		return nil
	})
	if err == nil && hasNewDamage {
		err = p.draftNames(ctx, names)
	}
	if err != nil || len(unreadableKeys) == 0 {
		return err
	}
	return p.reportUnreadableFiles(ctx, names, unreadableKeys)
}

// reportUnreadableFiles marks as damaged each of names in which one of fileKeys is live. The file may be intact, so it causes no rollback.
func (p *planner) reportUnreadableFiles(ctx context.Context, names []reponame.Name, fileKeys []string) error {
	for _, name := range names {
		d, err := p.loadDraft(ctx, name)
		if err != nil {
			return err
		}
		isLive := repostate.NewKeySet(d.state.Packs)
		for largeObject := range d.state.LargeObjects.All() {
			isLive[largeObject.LFSPrefix+largeObject.OID] = true
		}
		if index := slices.IndexFunc(fileKeys, func(key string) bool { return isLive[key] }); index >= 0 && !d.isDamaged() {
			damage := fmt.Sprintf("%v %s; if it cannot heal that key, delete it and run the command again", objstore.ErrCorrupt, fileKeys[index])
			if err := p.markDamaged(ctx, d, damage); err != nil {
				return err
			}
		}
	}
	return nil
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
