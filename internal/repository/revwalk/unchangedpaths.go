package revwalk

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/pathindex"
)

const maxConcurrentPathSearches = 64

// MarkPossibleChanges returns, for each of commits, false if the changed-path indexes show that all of paths are the same in its first parent.
func MarkPossibleChanges(ctx context.Context, objects *odb.View, commits []object.ID, paths []string) ([]bool, error) {
	return odb.RetryWithResult(ctx, objects, func(reader *packreader.Reader) ([]bool, error) {
		locations, err := reader.Commits.RequireAll(ctx, commits)
		if err != nil {
			return nil, err
		}
		mayChange := make([]bool, len(commits))
		var mutex sync.Mutex
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentPathSearches)
		for _, path := range paths {
			group.Go(panicguard.Wrap(func() error {
				search, err := pathindex.SearchPath(ctx, reader, path)
				mutex.Lock()
				defer mutex.Unlock()
				for index := 0; err == nil && index < len(locations); index++ {
					parentIndex, isIndexed := search.FindEqualParent(locations[index])
					mayChange[index] = mayChange[index] || !isIndexed || parentIndex != 0
				}
				return err
			}))
		}
		return mayChange, group.Wait()
	})
}
