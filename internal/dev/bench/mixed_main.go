package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	retainedMergeCount = 4096
	maxFinishedCount   = 16
	// sampledValueCount bounds the earlier values of the default branch that are fetched after the run.
	sampledValueCount = 32
)

// mainTraffic merges branches into the default branch of the busiest repository, and checks that branch out.
// It learns the trees that the server has merged from a blobless fetch whenever it sees an unknown value.
type mainTraffic struct {
	*mixedRun
	replicaMutex sync.Mutex
	replica      *repogen.Replica

	mutex sync.Mutex
	// commits holds the newest known commits of the default branch, oldest first.
	commits []mainCommit
	// finished holds the newest branches that await a merge.
	finished []finishedBranch
}

type mainCommit struct {
	repogen.Merge
	// position counts the merges up to this one.
	position int
}

type finishedBranch struct {
	name      string
	base, tip repogen.Version
	// pushedAt precedes the start of its last push.
	pushedAt time.Time
}

func newMainTraffic(m *mixedRun) *mainTraffic {
	repository := m.busiest.repository
	return &mainTraffic{mixedRun: m, replica: repository.NewReplica(), commits: []mainCommit{{Merge: repogen.Merge{Version: repository.GetHeadVersion()}}}}
}

func (t *mainTraffic) getTip() mainCommit {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.commits[len(t.commits)-1]
}

func (t *mainTraffic) findCommit(id object.ID) (mainCommit, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, commit := range slices.Backward(t.commits) {
		if commit.ID == id {
			return commit, true
		}
	}
	return mainCommit{}, false
}

// resolveCommit fails unless id is in the first-parent history of the default branch.
func (t *mainTraffic) resolveCommit(ctx context.Context, results *recorder, id object.ID) (mainCommit, error) {
	if commit, found := t.findCommit(id); found {
		return commit, nil
	}
	t.replicaMutex.Lock()
	defer t.replicaMutex.Unlock()
	if commit, found := t.findCommit(id); found {
		return commit, nil
	}
	if err := t.updateReplica(ctx, results); err != nil {
		return mainCommit{}, err
	}
	commit, found := t.findCommit(id)
	if !found {
		return commit, fmt.Errorf("commit %s is not in the first-parent history of the default branch", id)
	}
	return commit, nil
}

// updateReplica fetches the current value of the default branch. One fetch for each value would fall behind the merges.
func (t *mainTraffic) updateReplica(ctx context.Context, results *recorder) error {
	var pack bytes.Buffer
	var id object.ID
	tip := t.getTip()
	err := t.retryOperation(ctx, results, func(ctx context.Context) (err error) {
		pack.Reset()
		if id, err = t.readHead(ctx); err != nil {
			return err
		}
		_, err = t.busiest.client.Fetch(ctx, t.busiest.name, gitclient.FetchRequest{
			Wants: []object.ID{id}, Haves: []object.ID{tip.ID}, FetchOptions: gitclient.FetchOptions{Filter: "blob:none", IsSelfContained: true, Output: &pack},
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("fetch of the default branch: %w", err)
	}
	merges, err := t.replica.ApplyPack(ctx, id, &pack)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, merge := range merges {
		tip = mainCommit{Merge: merge, position: tip.position + 1}
		t.commits = appendBounded(t.commits, tip, retainedMergeCount)
	}
	return err
}

// appendBounded appends element, and drops the oldest elements beyond maxCount.
func appendBounded[Element any](elements []Element, element Element, maxCount int) []Element {
	return append(elements[max(len(elements)+1-maxCount, 0):], element)
}

func (t *mainTraffic) offerBranch(branch finishedBranch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finished = appendBounded(t.finished, branch, maxFinishedCount)
}

// takeNewestBranch leaves a branch that may be deleted during its merge.
func (t *mainTraffic) takeNewestBranch() (branch finishedBranch, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found = len(t.finished) > 0 && !t.hasOutlived(t.finished[len(t.finished)-1].pushedAt, 0.5); found {
		branch, t.finished = t.finished[len(t.finished)-1], t.finished[:len(t.finished)-1]
	}
	return branch, found
}

func (t *mainTraffic) sendTraffic(ctx context.Context, results *recorder) {
	runLoads(results, func(results *recorder) {
		t.runArrivals(ctx, results, mergeStream, t.MergeRate, func(next arrival) {
			ctxtime.SleepUntil(ctx, next.scheduledAt)
			results.recordFailure(t.mergeNextBranch(ctx, results, next.scheduledAt))
		})
	}, func(results *recorder) {
		t.runArrivals(ctx, results, checkoutStream, t.CheckoutRate, func(next arrival) {
			ctxtime.SleepUntil(ctx, next.scheduledAt)
			results.recordFailure(t.measureCheckout(ctx, results, next))
		})
	})
}

// mergeNextBranch merges the newest finished branch that has no conflict, so that
// conflicts do not lower the rate of merges. It returns only the error of a wrong answer.
func (t *mainTraffic) mergeNextBranch(ctx context.Context, results *recorder, scheduledAt time.Time) error {
	for branch, found := t.takeNewestBranch(); found; branch, found = t.takeNewestBranch() {
		var answer mergeResult
		err := t.retryOperation(ctx, results, func(ctx context.Context) (err error) {
			answer, err = t.busiest.mergeBranch(ctx, t.busiest.client.WithIdempotencyKey(branch.tip.ID.String()), branch.name)
			return err
		})
		if isRefusal := answer.Status != "merged" && answer.Status != "conflict" && !isTransient(err); isRefusal && t.hasOutlived(branch.pushedAt, 1) {
			results.recordOperation("merge, outlived its source", scheduledAt, nil)
			return nil
		}
		if answer.Status != "conflict" {
			if results.recordOperation("merge", scheduledAt, err); err != nil {
				return nil //nolint:nilerr // It is recorded.
			}
			return t.checkMerge(ctx, results, branch, answer)
		}
		results.recordOperation("merge, conflict", scheduledAt, err)
		if err := t.checkConflict(ctx, results, branch); err != nil {
			return err
		}
		scheduledAt = time.Now()
	}
	return nil
}

func (t *mainTraffic) checkMerge(ctx context.Context, results *recorder, branch finishedBranch, answer mergeResult) error {
	id, err := object.SHA1.ParseID(answer.ID)
	if err != nil || answer.Status != "merged" {
		return fmt.Errorf("merge of %s gave %+v", branch.name, answer)
	}
	commit, err := t.resolveCommit(ctx, results, id)
	if err != nil {
		return err
	}
	return commit.CheckTree(branch.base, branch.tip)
}

func (t *mainTraffic) checkConflict(ctx context.Context, results *recorder, branch finishedBranch) error {
	var id object.ID
	if err := t.retryOperation(ctx, results, func(ctx context.Context) (err error) { id, err = t.readHead(ctx); return err }); err != nil {
		return err
	}
	head, err := t.resolveCommit(ctx, results, id)
	if err == nil && !head.MayConflict(branch.base, branch.tip) {
		return fmt.Errorf("merge of %s gave a conflict, but the default branch has changed none of its files", branch.name)
	}
	return err
}

func (t *mainTraffic) readHead(ctx context.Context) (object.ID, error) {
	f := t.busiest
	refs, err := f.client.ListRefs(ctx, f.name, f.repository.GetHead().Name)
	if err != nil {
		return object.ID{}, err
	}
	if len(refs) == 0 || refs[0].Name != f.repository.GetHead().Name {
		return object.ID{}, fmt.Errorf("listing lacks %s", f.repository.GetHead().Name)
	}
	return refs[0].ID, nil
}

// measureCheckout returns only the error of a wrong answer. It keeps the packs of arrival 0 for verification by git.
func (t *mainTraffic) measureCheckout(ctx context.Context, results *recorder, next arrival) error {
	knownTip := t.getTip()
	var trees gitclient.FetchResult
	err := t.retryOperation(ctx, results, func(ctx context.Context) (err error) {
		trees, err = t.checkOutDirectory(ctx, next.random, next.number == 0)
		return err
	})
	if results.recordOperation(checkoutOperation, next.scheduledAt, err); err != nil {
		return nil //nolint:nilerr // It is recorded.
	}
	head, err := t.resolveCommit(ctx, results, trees.Shallow[0])
	if err != nil {
		return err
	}
	if head.position < knownTip.position {
		return fmt.Errorf("a checkout saw %s, although an earlier answer had its descendant %s", head.ID, knownTip.ID)
	}
	return checkObjectCount(trees.ObjectCount, head.SnapshotCounts.Blobless)
}

// checkOutDirectory makes the requests of git fetch --depth 1 --filter=blob:none for
// the default branch, as CI systems do, and of a sparse checkout of a random directory.
func (t *mainTraffic) checkOutDirectory(ctx context.Context, random *rand.Rand, isSample bool) (trees gitclient.FetchResult, err error) {
	f := t.busiest
	head, err := t.readHead(ctx)
	if err != nil {
		return trees, err
	}
	err = f.runFetch(packSample{kind: sparseClone}, isSample, func(output io.Writer) (gitclient.CloneResult, error) {
		wants, options := []object.ID{head}, gitclient.FetchOptions{Depth: 1, Filter: sparseClone.filter, Output: output}
		if trees, err = f.client.Fetch(ctx, f.name, gitclient.FetchRequest{Wants: wants, FetchOptions: options}); err == nil {
			err = checkShallowCommits(trees, head)
		}
		return gitclient.CloneResult{Wants: wants, FetchResult: trees}, err
	})
	if blobs := t.getTip().PickSparseBlobs(random); err == nil && len(blobs) > 0 {
		err = f.fetchBlobs(ctx, blobs, isSample)
	}
	return trees, err
}

// verify requires every merge in the history of the default branch, and samples its last checkout and its earlier values.
func (t *mainTraffic) verify(ctx context.Context, run *report.Run) {
	results := &recorder{run: run, histograms: map[string][]report.Histogram{}}
	run.AddFailure(t.measureCheckout(ctx, results, arrival{random: t.harness.newRandom(checkoutStream)}))
	t.mutex.Lock()
	commits := slices.Clone(t.commits)
	t.mutex.Unlock()
	sampleCount := min(sampledValueCount, len(commits))
	for index := range sampleCount {
		run.AddFailure(t.checkEarlierValue(ctx, results, commits[index*len(commits)/sampleCount]))
	}
}

// checkEarlierValue fetches commit by its ID, with depth 1 and no blobs.
func (t *mainTraffic) checkEarlierValue(ctx context.Context, results *recorder, commit mainCommit) error {
	var trees gitclient.FetchResult
	err := t.retryOperation(ctx, results, func(ctx context.Context) (err error) {
		options := gitclient.FetchOptions{Depth: 1, Filter: sparseClone.filter, Output: io.Discard}
		trees, err = t.busiest.client.Fetch(ctx, t.busiest.name, gitclient.FetchRequest{Wants: []object.ID{commit.ID}, FetchOptions: options})
		return err
	})
	if err = cmp.Or(err, checkShallowCommits(trees, commit.ID), checkObjectCount(trees.ObjectCount, commit.SnapshotCounts.Blobless)); err != nil {
		return fmt.Errorf("fetch of %s, the default branch after %d merges: %w", commit.ID, commit.position, err)
	}
	return nil
}
