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

// fileChecker finds the recent packs and Git LFS objects whose content is damaged.
type fileChecker struct {
	store  objstore.Store
	reader *logReader
	drafts *draftSet
	lag    *lagLimit
}

// checkRecentFiles hashes the files that became live within MaxLag, and drafts their names again if one is corrupt.
// A rollback would not reach an older one, so reading those is left to `packlog verify`.
func (c *fileChecker) checkRecentFiles(ctx context.Context) error {
	var names []reponame.Name
	for name, slotTime := range c.lag.slotTimes {
		if !c.lag.isExceeded(slotTime) {
			names = append(names, name)
		}
	}
	c.drafts.reportProgress("reading the recent packs of %d names", len(names))
	var mutex sync.Mutex
	sizes := make(map[string]int64)
	err := runConcurrently(ctx, c.drafts.concurrency, names, func(ctx context.Context, name reponame.Name) error {
		recent, err := c.listRecentFiles(ctx, name)
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(sizes, recent)
		return err
	})
	if err != nil {
		return err
	}
	engine, hasNewDamage, unreadableKeys := transfer.NewEngine(transfer.Options{}), false, []string(nil)
	err = runConcurrently(ctx, c.drafts.concurrency, slices.Collect(maps.Keys(sizes)), func(ctx context.Context, key string) error {
		err := engine.CheckObject(ctx, c.store, transfer.NewObject(key, sizes[key]))
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isUnreadable(err):
			unreadableKeys = append(unreadableKeys, key)
		case transfer.IsLost(err):
			c.reader.inventory.damagedKeys.Store(key, true)
			hasNewDamage = true
		default:
			return err
		}
		return nil
	})
	if err == nil && hasNewDamage {
		c.reader.inventory.attachments.missingKeys.Clear()
		err = c.drafts.scanNames(ctx, names)
	}
	if err != nil || len(unreadableKeys) == 0 {
		return err
	}
	return c.reportUnreadableFiles(ctx, names, unreadableKeys)
}

// reportUnreadableFiles marks as damaged each of names in which one of fileKeys is live. The file may be intact, so it causes no rollback.
func (c *fileChecker) reportUnreadableFiles(ctx context.Context, names []reponame.Name, fileKeys []string) error {
	for _, name := range names {
		d, err := c.drafts.loadDraft(ctx, name)
		if err != nil {
			return err
		}
		isLive := d.attachments.getProtectedKeys(&repostate.State{Metadata: repostate.Metadata{Packs: d.state.Packs}})
		for lfsObject := range d.state.LFSObjects.All() {
			isLive[lfsObject.LFSPrefix+lfsObject.OID] = true
		}
		if index := slices.IndexFunc(fileKeys, func(key string) bool { return isLive[key] }); index >= 0 && !d.isDamaged() {
			damage := fmt.Sprintf("%v %s; if it cannot heal that key, delete it and run the command again", objstore.ErrCorrupt, fileKeys[index])
			if err := c.drafts.markDamaged(ctx, d, damage); err != nil {
				return err
			}
		}
	}
	return nil
}

// listRecentFiles returns, by key, the sizes of the stored files that became live in name within MaxLag.
func (c *fileChecker) listRecentFiles(ctx context.Context, name reponame.Name) (map[string]int64, error) {
	if d := c.drafts.byName[name]; d != nil && d.isDamaged() {
		return nil, nil
	}
	listed, err := c.reader.listLog(ctx, name)
	if err != nil {
		return nil, err
	}
	replayed, err := c.reader.replayLog(ctx, listed, listed.getLastSlot(), nil)
	if err != nil {
		return nil, err
	}
	var recentKeys []string
	for key, added := range replayed.additions {
		if !c.lag.isExceeded(added.time.ToTime()) {
			recentKeys = append(recentKeys, key)
		}
	}
	sizes := make(map[string]int64)
	for _, key := range listed.attachments.appendAttachmentKeys(recentKeys) {
		if info, isListed, err := c.reader.inventory.findContent(ctx, listed, key); err != nil {
			return nil, err
		} else if isListed {
			sizes[key] = info.Size
		}
	}
	return sizes, nil
}
