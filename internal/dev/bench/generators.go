package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// counterLeadTime is how long before --start-at a run reads its initial counters.
const counterLeadTime = time.Second

// GeneratorOptions spreads the clones of a workload over several processes, for
// a load that exceeds one machine's link. The processes do not communicate: the
// same options give them the same repository, schedule and expected answers.
type GeneratorOptions struct {
	Generator       int `help:"Index of this process. 0 imports and pushes, and each from 1 to --clone-generators makes a share of the clones." placeholder:"INDEX"`
	CloneGenerators int `help:"Make the clones in this many other processes, with the same options and --start-at." placeholder:"N"`
}

func (o GeneratorOptions) validate(options Options) error {
	switch {
	case o.Generator > o.CloneGenerators:
		return fmt.Errorf("--generator is %d, but --clone-generators is %d", o.Generator, o.CloneGenerators)
	case o.CloneGenerators > 0 && (options.StartAt.IsZero() || !options.Cluster.IsRunning() || options.Peer):
		return errors.New("--clone-generators needs --start-at and a running cluster, and excludes --peer")
	}
	return nil
}

// ownsClone reports whether this process makes the clone at index of the schedule.
func (o GeneratorOptions) ownsClone(index int) bool {
	return o.CloneGenerators == 0 || o.Generator == 1+index%o.CloneGenerators
}

// openFixture returns the fixture of the repository that generator 0 imports.
// Only generator 0 reads the cluster's counters.
func (h *Harness) openFixture(ctx context.Context) (*fixture, error) {
	repository, err := h.setUp(ctx, defaultInstanceCount, "default")
	if err != nil {
		return nil, err
	}
	return h.newFixture(unmeteredTarget{h.cluster}, repository), nil
}

// unmeteredTarget reports no resource use, and so sends no request for it.
type unmeteredTarget struct{ target.Target }

func (unmeteredTarget) ReadCounters(context.Context) (target.Counters, error) {
	return target.Counters{}, nil
}

// waitForStart sleeps until leadTime before --start-at, if that is set. It fails if the run can no longer start then.
func (h *Harness) waitForStart(ctx context.Context, leadTime time.Duration) error {
	startAt := h.options.StartAt
	if startAt.IsZero() {
		return nil
	}
	if delay := time.Since(startAt); delay > 0 {
		return fmt.Errorf("set-up ended %s after --start-at", delay.Round(time.Millisecond))
	}
	ctxtime.SleepUntil(ctx, startAt.Add(-leadTime))
	return ctx.Err()
}
