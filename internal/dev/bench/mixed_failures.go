package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	restartBatchCount = 5
	brownOutSlowRate  = 0.2
	brownOutErrorRate = 0.1
)

// FailureOptions adds failures to a run of Mixed. Generator 0 injects them.
type FailureOptions struct {
	Failures        []string      `help:"Failures to inject, in this order at even intervals: ${enum}. With any, clients repeat what fails. external injects nothing." enum:"kill,pause,cut-off,restart,brown-out,backup,purge,external" placeholder:"KIND"`
	FailureShare    float64       `help:"Fraction of the instances that are killed, paused or cut off from the store, and then return with empty caches." default:"0.34"`
	FailureDuration time.Duration `help:"Length of those failures and of a brown-out." default:"10s" positive:""`
}

func (o FailureOptions) validateFailures(cluster target.ClusterOptions) error {
	for _, kind := range o.Failures {
		failsInstances := slices.Contains([]string{"kill", "pause", "cut-off", "restart"}, kind)
		switch {
		case cluster.IsRunning() && failsInstances:
			return fmt.Errorf("--failures %s: %w", kind, target.ErrNotOwned)
		case failsInstances && !cluster.Affinity && !cluster.Balancer:
			return fmt.Errorf("--failures %s requires --affinity or --balancer, whose health checks find the failed instances", kind)
		}
	}
	return nil
}

// injectFailures adds the kind of each failure to the labels of the windows that it overlaps.
func (m *mixedRun) injectFailures(ctx context.Context, results *recorder, labels []string) {
	for index, kind := range m.Failures {
		if kind == "external" || !ctxtime.SleepUntil(ctx, results.startedAt.Add(m.Duration*time.Duration(index+1)/time.Duration(len(m.Failures)+1))) {
			continue
		}
		m.harness.logf("injecting the failure %s", kind)
		startedAt := time.Now()
		if err := m.injectFailure(ctx, kind, m.pickInstances(index)); err != nil {
			results.recordFailure(fmt.Errorf("%s: %w", kind, err))
		}
		for window := results.getWindowIndex(startedAt); window <= min(results.getWindowIndex(time.Now()), len(labels)-1); window++ {
			labels[window] = strings.TrimPrefix(labels[window]+","+kind, ",")
		}
		results.mutex.Lock()
		results.run.AddMetric("duration of "+kind, time.Since(startedAt).Seconds(), "s")
		results.mutex.Unlock()
	}
}

// pickInstances returns the instances for the failure at failureIndex. It spares at least one.
func (m *mixedRun) pickInstances(failureIndex int) (picked []*devcluster.Instance) {
	if processes := m.harness.cluster.Processes; processes != nil {
		order := m.harness.newRandom(faultStream | uint64(failureIndex)<<32).Perm(len(processes.Instances))
		for _, index := range order[:min(int(m.FailureShare*float64(len(order))), len(order)-1)] {
			picked = append(picked, processes.Instances[index])
		}
	}
	return picked
}

func (m *mixedRun) injectFailure(ctx context.Context, kind string, instances []*devcluster.Instance) error {
	cluster := m.harness.cluster
	switch kind {
	case "restart":
		return restartInBatches(ctx, cluster.Processes.Instances)
	case "brown-out":
		return cluster.RunWithFaults(ctx, func(faults *faultproxy.Faults) { setFaultRates(faults, brownOutSlowRate, brownOutErrorRate) }, func() error {
			ctxtime.Sleep(ctx, m.FailureDuration)
			return nil
		})
	case "backup":
		return cluster.BackUp(ctx)
	case "purge":
		return m.purgeCommit(ctx)
	}
	return m.failInstances(ctx, kind, instances)
}

// failInstances leaves instances killed, paused or cut off for FailureDuration, and then replaces their processes.
func (m *mixedRun) failInstances(ctx context.Context, kind string, instances []*devcluster.Instance) error {
	startFailure := func(faults *faultproxy.Faults) {
		for _, instance := range instances {
			if kind == "cut-off" {
				faults.CutOffClients = append(faults.CutOffClients, instance.Name)
			} else {
				instance.Pause()
			}
		}
	}
	killInstances := func() { runConcurrently(len(instances), func(index int) { instances[index].Kill() }) }
	err := m.harness.cluster.RunWithFaults(ctx, startFailure, func() error {
		if kind == "kill" {
			killInstances()
		}
		ctxtime.Sleep(ctx, m.FailureDuration)
		killInstances()
		return nil
	})
	return errors.Join(err, replaceInstances(ctx, instances))
}

func restartInBatches(ctx context.Context, instances []*devcluster.Instance) error {
	for batch := range slices.Chunk(instances, (len(instances)+restartBatchCount-1)/restartBatchCount) {
		if err := replaceInstances(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// replaceInstances drains those of instances that run, and starts all with empty caches.
func replaceInstances(ctx context.Context, instances []*devcluster.Instance) error {
	return runWorkers(ctx, len(instances), len(instances), func(index int) error {
		instances[index].Terminate()
		return errors.Join(instances[index].WipeCache(), instances[index].Start(ctx))
	})
}

// purgeCommit pushes a commit to the busiest repository, deletes its branch, and purges it.
func (m *mixedRun) purgeCommit(ctx context.Context) error {
	f := m.busiest
	leaker := f.newAgent("leak", f.repository.GetHeadVersion())
	if err := leaker.preparePush(); err != nil {
		return err
	}
	deletion := gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: leaker.branch, Old: leaker.next.ID}}}
	for _, request := range []gitclient.PushRequest{leaker.getRequest(), deletion} {
		if err := getPushError(f.client.SendPush(ctx, f.name, request)); err != nil {
			return err
		}
	}
	if err := m.harness.cluster.RunCommand(ctx, "gc", f.name, "--grace", "0s", "--retention", "0s"); err != nil {
		return err
	}
	err := f.client.CallAPI(ctx, http.MethodGet, f.name+"/commits/"+leaker.next.ID.String(), nil, nil)
	if status, isStatus := errors.AsType[*gitclient.StatusError](err); !isStatus || status.StatusCode != http.StatusNotFound {
		return errors.Join(fmt.Errorf("a read of the purged commit %s did not get status 404", leaker.next.ID), err)
	}
	return nil
}
