package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// Deletions measures whether the deletion of branches delays pushes and listings. Each push creates or deletes one branch, with a ref-limited token.
type Deletions struct {
	IdleBranches    int           `help:"Number of branches, each with its own commit, that are pushed before the runs." default:"200000" positive:""`
	Agents          int           `help:"Number of directories over which those branches are spread." default:"5000" positive:""`
	Rate            float64       `help:"Pushes per second that create a branch." default:"30" positive:""`
	DeletionRates   []float64     `help:"Pushes per second that delete an idle branch; one run for each." default:"0,100"`
	ListingRate     float64       `help:"Listings of one idle branch per second. Every second one reads the branch that was deleted last." default:"10"`
	Duration        time.Duration `help:"Length of each run." default:"20s" positive:""`
	WarmUp          time.Duration `help:"Length of the same traffic before each run, which is checked but not measured." default:"5s"`
	StockGit        bool          `help:"Push and delete with git processes." xor:"push-client"`
	IdempotencyKeys bool          `help:"Send an idempotency key with each deletion." xor:"push-client"`
}

// Run runs the workload.
func (w *Deletions) Run(ctx context.Context, h *Harness) error {
	deletionCount := 0
	for _, rate := range w.DeletionRates {
		deletionCount += getArrivalCount(rate, w.WarmUp) + getArrivalCount(rate, w.Duration)
	}
	if deletionCount >= w.IdleBranches {
		return fmt.Errorf("--idle-branches is %d, expected more than the %d deletions", w.IdleBranches, deletionCount)
	}
	return h.runOnEachTarget(ctx, defaultInstanceCount, w.runOnFixture)
}

func (w *Deletions) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	idle := &idleBranchSet{fixture: f, names: listIdleBranches(w.IdleBranches, w.Agents)}
	if err := h.pushIdleBranches(ctx, f, idle.names); err != nil {
		return err
	}
	h.newRandom(popularityStream).Shuffle(len(idle.names), func(left, right int) {
		idle.names[left], idle.names[right] = idle.names[right], idle.names[left]
	})
	var first, last *report.Run
	for _, deletionRate := range w.DeletionRates {
		var err error
		if last, err = w.runAtRate(ctx, h, idle, deletionRate); err != nil {
			return err
		}
		if first == nil {
			first = last
		} else {
			h.Report.AddRatio(fmt.Sprintf("push p99 with %g / %g deletions/s", deletionRate, w.DeletionRates[0]), getPushP99(last), getPushP99(first))
		}
	}
	last.AddFailure(idle.checkAllBranches(ctx))
	return h.finishRun(ctx, f, last)
}

func (w *Deletions) runAtRate(ctx context.Context, h *Harness, idle *idleBranchSet, deletionRate float64) (*report.Run, error) {
	warmUp, warmUpErr := w.prepareTraffic(ctx, h, idle, deletionRate, w.WarmUp)
	traffic, trafficErr := w.prepareTraffic(ctx, h, idle, deletionRate, w.Duration)
	if err := errors.Join(warmUpErr, trafficErr, h.resetInstances(ctx, idle.fixture, "", false)); err != nil {
		return nil, err
	}
	unmeasured := &recorder{startedAt: time.Now(), histograms: map[string][]report.Histogram{}, run: &report.Run{}}
	warmUp(unmeasured)
	label := fmt.Sprintf("%g pushes/s and %g deletions/s beside %d idle branches", w.Rate, deletionRate, w.IdleBranches)
	run, err := h.measureRun(ctx, idle.fixture.server, label, traffic)
	if err != nil {
		return nil, err
	}
	run.OfferedRate = w.Rate
	run.FailureCount, run.Failures = run.FailureCount+unmeasured.run.FailureCount, append(run.Failures, unmeasured.run.Failures...)
	return run, nil
}

// prepareTraffic creates the pushes of duration, and reserves its deletions.
func (w *Deletions) prepareTraffic(ctx context.Context, h *Harness, idle *idleBranchSet, deletionRate float64, duration time.Duration) (loadFunc, error) {
	drawAt := func(stream uint64, rate float64) []time.Duration {
		return drawArrivals(h.newRandom(stream), getArrivalCount(rate, duration), duration)
	}
	deletionArrivals, listingArrivals := drawAt(creationStream, deletionRate), drawAt(listingStream, w.ListingRate)
	pushes := BurstOptions{Pushes: getArrivalCount(w.Rate, duration), StockGit: w.StockGit, RefLimitedTokens: true}
	sendPushes, err := pushes.prepareBurst(ctx, h, idle.fixture, duration, singleGenerator)
	if err != nil {
		return nil, err
	}
	deletions, err := w.prepareDeletions(ctx, h, idle, len(deletionArrivals))
	return func(results *recorder) {
		runLoads(results, func(results *recorder) { sendPushes(results, results.startedAt) }, func(results *recorder) {
			runOpenLoop(ctx, results.startedAt, deletionArrivals, func(index int, scheduledAt time.Time) {
				results.recordOperation("deletion", scheduledAt, idle.deleteBranch(ctx, deletions[index]))
			})
		}, func(results *recorder) {
			runOpenLoop(ctx, results.startedAt, listingArrivals, func(index int, scheduledAt time.Time) {
				results.recordOperation("list one branch", scheduledAt, idle.checkOneBranch(ctx, index%2 == 0))
			})
		})
	}, err
}

// branchDeletion is one prepared deletion. Stock git sends it from checkout, unless that is empty.
type branchDeletion struct {
	name, token string
	client      *gitclient.Client
	checkout    stockgit.Directory
}

func (w *Deletions) prepareDeletions(ctx context.Context, h *Harness, idle *idleBranchSet, count int) (deletions []branchDeletion, err error) {
	f, checkouts := idle.fixture, []stockgit.Directory{""}
	if w.StockGit && count > 0 {
		deleter := f.newAgent("deleter", f.repository.GetHeadVersion())
		if err := deleter.preparePush(); err != nil {
			return nil, err
		}
		if checkouts, err = h.createCheckouts(ctx, f, []*agent{deleter}); err != nil {
			return nil, err
		}
	}
	for _, name := range idle.names[idle.reservedCount : idle.reservedCount+count] {
		deletion := branchDeletion{name: name, checkout: checkouts[0]}
		if deletion.token, err = f.server.CreateToken(f.name, path.Dir(name)+"/*"); err != nil {
			return nil, err
		}
		if deletion.client = f.client.WithToken(deletion.token); w.IdempotencyKeys {
			deletion.client = deletion.client.WithIdempotencyKey(name)
		}
		deletions = append(deletions, deletion)
	}
	idle.reservedCount += count
	return deletions, nil
}

// idleBranchSet deletes idle branches, and checks listings against the deletions.
type idleBranchSet struct {
	fixture *fixture
	// The first reservedCount of names have been or will be deleted. Neither changes while operations run.
	names         []string
	reservedCount int
	// lastDeletedName is that of the last acknowledged deletion, or nil.
	lastDeletedName atomic.Pointer[string]
}

func (s *idleBranchSet) getInitialValue(name string) object.ID {
	id, _ := s.fixture.repository.EncodeEmptyCommit(name)
	return id
}

func (s *idleBranchSet) deleteBranch(ctx context.Context, deletion branchDeletion) (err error) {
	f := s.fixture
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	if deletion.checkout != "" {
		err = f.runGitPush(ctx, deletion.checkout, deletion.token, ":"+deletion.name)
	} else {
		request := gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: deletion.name, Old: s.getInitialValue(deletion.name)}}}
		err = getPushError(deletion.client.Push(ctx, f.name, request))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", deletion.name, err)
	}
	s.lastDeletedName.Store(&deletion.name)
	return nil
}

// checkOneBranch lists a branch that no run deletes or, with prefersDeleted, the one that was deleted last.
func (s *idleBranchSet) checkOneBranch(ctx context.Context, prefersDeleted bool) error {
	name := s.names[s.reservedCount+rand.IntN(len(s.names)-s.reservedCount)]
	expectedID := s.getInitialValue(name)
	if deletedName := s.lastDeletedName.Load(); prefersDeleted && deletedName != nil {
		name, expectedID = *deletedName, object.ID{}
	}
	ctx, cancel := context.WithTimeout(ctx, s.fixture.timeout)
	defer cancel()
	refs, err := s.fixture.client.ListRefs(ctx, s.fixture.name, name)
	var listedID object.ID
	if len(refs) > 0 && refs[0].Name == name {
		listedID = refs[0].ID
	}
	if err == nil && listedID != expectedID {
		return fmt.Errorf("%s is at %q, expected %q", name, listedID, expectedID)
	}
	return err
}

// checkAllBranches fails unless exactly the unreserved idle branches remain, with their initial values.
func (s *idleBranchSet) checkAllBranches(ctx context.Context) error {
	var expected refDigest
	for _, name := range s.names[s.reservedCount:] {
		expected.recordUpdate(gitclient.RefUpdate{Name: name, New: s.getInitialValue(name)}, nil)
	}
	refs, err := s.fixture.client.ListRefs(ctx, s.fixture.name, "refs/heads/agent-")
	if err != nil {
		return err
	}
	return expected.checkRefs(slices.DeleteFunc(refs, func(ref gitclient.Ref) bool { return s.fixture.agents[ref.Name] != nil }))
}
