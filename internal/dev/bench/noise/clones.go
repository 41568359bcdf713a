package noise

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// objectsPerCommit holds for a fileHistory.
const objectsPerCommit = 3

// prepareCloneStorm returns 400 clones of 20 repositories of 150 MB, each read at 2 MB/s.
func prepareCloneStorm(ctx context.Context, t *Tenant) (Traffic, error) {
	repository, err := repogen.Generate(repogen.Shape{
		ObjectCount: t.applyScale(125_000), BranchCount: 1, FileCount: 6 + t.applyScale(10_000), MedianFileSize: 2000,
		FilesPerDirectory: 10, Subdirectories: 6, MaxFilesPerCommit: 8, MaxEditSize: 2900, BinaryShare: 0.3,
	}, t.Seed)
	if err != nil {
		return Traffic{}, err
	}
	objectCount, err := pack.ParseHeader(repository.Pack)
	if err != nil {
		return Traffic{}, err
	}
	repositoryCount := t.applyScale(20)
	var imports errgroup.Group
	imports.SetLimit(4)
	for index := range repositoryCount {
		imports.Go(func() error { return t.importRepository(ctx, index, repository.GetImportRequest()) })
	}
	return Traffic{t.applyScale(400), 5 * time.Second, func(ctx context.Context, index int) error {
		request := gitclient.FetchRequest{Wants: []object.ID{repository.GetHead().ID}}
		request.Output = &slowWriter{bytesPerSecond: 2e6, remaining: t.SlowDuration}
		return t.checkFetch(ctx, index%repositoryCount, request, int(objectCount))
	}}, imports.Wait()
}

// prepareManyRefsClones returns 300 clones of 100,000 branches, each with its own commit.
func prepareManyRefsClones(ctx context.Context, t *Tenant) (Traffic, error) {
	imported := newFileHistory(generateTable(t.Seed, 2048)).buildImport(t.applyScale(100_000))
	var wants []object.ID
	for _, update := range imported.Updates {
		wants = append(wants, update.New)
	}
	fetch := t.Client.PrepareFetch(t.getRepositoryName(0), wants)
	return Traffic{t.applyScale(300), 5 * time.Second, func(ctx context.Context, _ int) error {
		result, err := fetch(ctx)
		return cmp.Or(err, checkObjectCount(result, objectsPerCommit*len(wants)))
	}}, t.importRepository(ctx, 0, imported)
}

// prepareLargeFileClones returns depth-1 clones of 24 branches, each with its own version of a 400 MB text file.
func prepareLargeFileClones(ctx context.Context, t *Tenant) (Traffic, error) {
	imported := newFileHistory(generateTable(t.Seed, t.applyScale(400e6))).buildImport(t.applyScale(24))
	branches := imported.Updates[1:]
	return Traffic{len(branches), time.Second, func(ctx context.Context, index int) error {
		request := gitclient.FetchRequest{Wants: []object.ID{branches[index].New}, FetchOptions: gitclient.FetchOptions{Depth: 1}}
		return t.checkFetch(ctx, 0, request, objectsPerCommit)
	}}, t.importRepository(ctx, 0, imported)
}

func (t *Tenant) checkFetch(ctx context.Context, repositoryIndex int, request gitclient.FetchRequest, expectedCount int) error {
	result, err := t.Client.Fetch(ctx, t.getRepositoryName(repositoryIndex), request)
	return cmp.Or(err, checkObjectCount(result, expectedCount))
}

func checkObjectCount(result gitclient.FetchResult, expectedCount int) error {
	if result.ObjectCount != expectedCount {
		return fmt.Errorf("the pack has %d objects, expected %d", result.ObjectCount, expectedCount)
	}
	return nil
}
