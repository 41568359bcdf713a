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

// GeneratorOptions spreads a workload over several processes, for a load that
// exceeds one machine's link. The processes do not communicate: the same
// options give them the same repository, schedule and expected answers.
type GeneratorOptions struct {
	Generator      int `help:"Index of this process. 0 imports the repository. The processes that push come before those that clone." placeholder:"INDEX"`
	PushGenerators int `help:"Make the pushes in this many processes, with the same options and --start-at." default:"1" positive:"" placeholder:"N"`
}

// singleGenerator runs a whole workload in one process.
var singleGenerator = GeneratorOptions{PushGenerators: 1}

func (o GeneratorOptions) validate(options Options, traffic TrafficOptions, cloneGeneratorCount int) error {
	if o.PushGenerators+cloneGeneratorCount > 1 && (options.Age > 0 || traffic.MainRate > 0) {
		return errors.New("--push-generators or --clone-generators excludes --age and --main-rate")
	}
	return o.validateGenerators(options, cloneGeneratorCount)
}

func (o GeneratorOptions) validateGenerators(options Options, cloneGeneratorCount int) error {
	switch count := o.PushGenerators + cloneGeneratorCount; {
	case o.Generator >= count:
		return fmt.Errorf("--generator is %d, but --push-generators and --clone-generators add up to %d", o.Generator, count)
	case count > 1 && (options.StartAt.IsZero() || !options.Cluster.IsRunning() || options.Peer):
		return errors.New("--push-generators or --clone-generators needs --start-at and a running cluster, and excludes --peer")
	}
	return nil
}

// ownsAgent reports whether this process makes the pushes of the agent at index.
func (o GeneratorOptions) ownsAgent(index int) bool { return index%o.PushGenerators == o.Generator }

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
