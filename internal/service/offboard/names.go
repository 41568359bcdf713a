package offboard

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func (p Purger) listNamesWithLog(ctx context.Context) (names []reponame.Name, _ error) {
	query := namescan.Query{Prefixes: []string{p.Namespace + "/"}, Limit: objstore.MaxPageKeys}
	for name, err := range namescan.ScanNames(ctx, objstore.ConfirmListings(p.Store), query) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// ListNames returns every name of the namespace that has a log, also the deleted and renamed ones, and then those that have only packs, uploads or lost keys.
func (p Purger) ListNames(ctx context.Context) ([]reponame.Name, error) {
	var mutex sync.Mutex
	hasContent := make(map[reponame.Name]bool)
	addName := func(key string) {
		if name, ok := keys.ParseRepository(key); ok && strings.HasPrefix(string(name), p.Namespace+"/") {
			mutex.Lock()
			defer mutex.Unlock()
			hasContent[name] = true
		}
	}
	_, err := p.Store.AbortMultipartUploads(ctx, "", func(key string, _ time.Time) (isAborted bool) {
		if keys.IsContentKey(key) {
			addName(key)
		}
		return false
	})
	if err != nil && !collection.MayUploadRemain(err) { // The purge of each name reports that.
		return nil, err
	}
	for _, root := range []string{keys.UploadsRoot, keys.PacksRoot} {
		for page, err := range objstore.ListPages(ctx, objstore.ConfirmListings(p.Store), objstore.ListQuery{Prefix: root + p.Namespace + "/", GroupByDirectory: true}) {
			if err != nil {
				return nil, err
			}
			for _, directory := range page.Directories {
				addName(directory)
			}
		}
	}
	lostFiles, err := purge.ListLostFiles(ctx, p.Store)
	if err != nil {
		return nil, err
	}
	for _, file := range lostFiles {
		addName(file.OriginalKey)
	}
	namesWithLog, err := p.listNamesWithLog(ctx)
	for _, name := range namesWithLog {
		delete(hasContent, name)
	}
	return append(namesWithLog, slices.Sorted(maps.Keys(hasContent))...), err
}

// skipNamesWithoutLog returns those of names that have a log. The others count as in use, since an erasure would reject their first push.
func (p Purger) skipNamesWithoutLog(ctx context.Context, names []reponame.Name) (selected []reponame.Name, skipped []*Remainder, _ error) {
	namesWithLog, err := p.listNamesWithLog(ctx)
	slices.Sort(namesWithLog)
	for _, name := range names {
		if _, hasLog := slices.BinarySearch(namesWithLog, name); hasLog {
			selected = append(selected, name)
		} else {
			skipped = append(skipped, &Remainder{Name: name, IsInUse: true, Error: "the name has an upload but no log, so its first push may be in flight; 'packlog namespace purge' removes it"})
		}
	}
	return selected, skipped, err
}
