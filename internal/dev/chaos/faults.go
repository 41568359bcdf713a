package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

const (
	maxDowntime        = 3 * time.Second
	maxCutOff          = 30 * time.Second
	maxRestartAttempts = 5
)

func (w *faultWorker) injectInstanceFault(ctx context.Context, instance *devcluster.Instance) error {
	w.sleepUpTo(ctx, maxDowntime)
	if err := instance.CheckCrash(); err != nil {
		return err
	}
	if w.faultIndex++; w.faultIndex%6 == 3 {
		w.countFault("instance cut off from the store")
		defer w.Traffic.startFault(faultBlocksStore, instance.URL)()
		return w.cutOffInstance(ctx, instance.Name)
	}
	defer w.Traffic.startFault(faultStopsInstance, instance.URL)()
	switch w.faultIndex % 6 {
	case 1:
		w.countFault("instance killed")
		instance.Kill()
	case 2:
		w.countFault("instance paused")
		instance.Pause()
		w.sleepUpTo(ctx, maxPause)
		instance.Resume()
		return nil
	case 4:
		w.countFault("instance killed and wiped")
		instance.Kill()
		if err := instance.WipeCache(); err != nil {
			return err
		}
	case 5:
		w.pauseRepeatedly(ctx, instance)
		return nil
	default:
		w.countFault("instance terminated")
		instance.Terminate()
	}
	w.sleepUpTo(ctx, maxDowntime)
	return w.restartInstance(ctx, instance)
}

// pauseRepeatedly has many chances to stop a writer between an upload and its
// upload, for long enough that a collector fences the upload.
func (w *faultWorker) pauseRepeatedly(ctx context.Context, instance *devcluster.Instance) {
	for range 8 {
		w.countFault("instance paused briefly")
		instance.Pause()
		w.sleep(ctx, min(2*time.Second, w.Duration/30))
		instance.Resume()
		w.sleepUpTo(ctx, time.Second)
	}
}

// restartInstance tries again as a supervisor would: the start-up probe fails during a store outage.
func (w *faultWorker) restartInstance(ctx context.Context, instance *devcluster.Instance) (err error) {
	for range maxRestartAttempts {
		if err = instance.Start(ctx, w.InstanceEnvironment...); err == nil || !strings.Contains(err.Error(), "unavailable") {
			break
		}
	}
	return err
}

func (w *faultWorker) cutOffInstance(ctx context.Context, name string) error {
	return w.holdFault(ctx, maxCutOff,
		func(faults *faultproxy.Faults) { faults.CutOffClients = append(faults.CutOffClients, name) },
		func(faults *faultproxy.Faults) {
			faults.CutOffClients = slices.DeleteFunc(faults.CutOffClients, func(client string) bool { return client == name })
		})
}

func (w *faultWorker) holdFault(ctx context.Context, limit time.Duration, inject, remove func(*faultproxy.Faults)) error {
	if err := w.changeFaults(ctx, inject); err != nil {
		return err
	}
	w.sleepUpTo(ctx, limit)
	return w.changeFaults(ctx, remove)
}

func (w *faultWorker) injectStoreFault(ctx context.Context) error {
	if w.sleep(ctx, min(30*time.Second, w.Duration/4)); time.Now().After(w.deadline) {
		return nil
	}
	defer w.Traffic.startFault(faultBlocksStore, "")()
	switch w.faultIndex++; w.faultIndex % 3 {
	case 1:
		w.countFault("store killed")
		return w.Cluster.RestartStore(ctx)
	case 2:
		w.countFault("store outage")
		return w.holdFault(ctx, maxStoreOutage,
			func(faults *faultproxy.Faults) { faults.Outage = true },
			func(faults *faultproxy.Faults) { faults.Outage = false })
	default:
		w.countFault("store degraded")
		return w.holdFault(ctx, maxStoreOutage,
			func(faults *faultproxy.Faults) { faults.LostReplyRate, faults.DelayedEffectRate = 0.25, 0.1 },
			func(faults *faultproxy.Faults) {
				baseline := addRequestFaults(*faults)
				faults.LostReplyRate, faults.DelayedEffectRate = baseline.LostReplyRate, baseline.DelayedEffectRate
			})
	}
}

// startCollector starts packlog gc with zero grace on repository, and kills it at deadline.
func startCollector(ctx context.Context, cluster *devcluster.Cluster, repository Repository, deadline time.Time) (*exec.Cmd, *collectorOutput, error) {
	arguments := []string{"gc", repository.Name, "--grace=0s"}
	if repository.IsPurged {
		arguments = append(arguments, "--retention=0s")
	}
	// On a busy repository a collector can take minutes, which must not prolong the run.
	running, stop := context.WithDeadline(ctx, deadline)
	output := &collectorOutput{stopCollector: stop}
	command, err := cluster.StartCommand(ctx, output, arguments...)
	if err == nil {
		context.AfterFunc(running, func() { _ = command.Process.Kill() })
	}
	return command, output, err
}

// collectorOutput stops a purge at its final wait, so that the next one starts at once.
type collectorOutput struct {
	strings.Builder
	stopCollector func()
}

func (o *collectorOutput) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(purge.CacheWaitMessage)) {
		o.stopCollector()
	}
	return o.Builder.Write(data)
}

func (w *faultWorker) runCollector(ctx context.Context, repository Repository) error {
	run := collectorRun{repository: repository, start: time.Since(w.Traffic.startedAt)}
	command, output, err := startCollector(ctx, w.Cluster, repository, w.deadline)
	if err != nil {
		return err
	}
	w.sleep(ctx, minFaultDuration)
	return w.checkCollectorResult(ctx, run, command.Wait(), output.String())
}

// collectLifecycleRepository runs a collector concurrently with deletions, restores and renames.
func (w *faultWorker) collectLifecycleRepository(ctx context.Context) error {
	if name := w.Traffic.lifecycleRepository.Load(); name != nil {
		return w.runCollector(ctx, Repository{Name: *name})
	}
	w.sleep(ctx, minFaultDuration)
	return nil
}

// injectCollectorFault pauses or kills a collector that competes with those of runCollector.
func (w *faultWorker) injectCollectorFault(ctx context.Context) error {
	repository := w.Traffic.ListActiveRepositories()[w.random.IntN(activeRepositoryCount)]
	run := collectorRun{repository: repository, start: time.Since(w.Traffic.startedAt)}
	command, output, err := startCollector(ctx, w.Cluster, repository, w.deadline)
	if err != nil {
		return err
	}
	// A signal fails only if the collector has already exited.
	w.sleepUpTo(ctx, maxDowntime)
	if w.faultIndex++; w.faultIndex%2 == 1 {
		w.countFault("collector paused")
		run.wasPaused = true
		_ = command.Process.Signal(syscall.SIGSTOP)
		w.sleepUpTo(ctx, maxCutOff)
		_ = command.Process.Signal(syscall.SIGCONT)
	} else {
		run.wasKilled = true
		_ = command.Process.Kill()
	}
	return w.checkCollectorResult(ctx, run, command.Wait(), output.String())
}

func (w *faultWorker) checkCollectorResult(ctx context.Context, run collectorRun, exitErr error, output string) error {
	result, err := classifyCollection(run.repository, exitErr, output)
	if err != nil {
		return err
	}
	run.wasKilled = run.wasKilled || ctx.Err() != nil || !time.Now().Before(w.deadline)
	if !w.Traffic.explainsCollectorResult(run, result) {
		return fmt.Errorf("no fault explains the result %q of packlog gc %s, started at %.4fs: %w: %s", result, run.repository.Name, run.start.Seconds(), exitErr, output)
	}
	w.countFault(result)
	return nil
}

const (
	collectionCompleted          = "collection completed"
	collectionHeldByFork         = "purge incomplete because of a fork"
	collectionSuperseded         = "collection superseded"
	collectionKilled             = "collector killed"
	collectionUnavailable        = "collection failed on an unavailable store"
	collectionNotFound           = "collection preceded the first push"
	collectionOverlappedCreation = "purge overlapped the first push"
)

// classifyCollection returns an error unless the collector succeeded, was killed, failed on an injected
// fault, reported a fork that keeps purged objects, or repeatedly lost against other collectors.
func classifyCollection(repository Repository, err error, output string) (result string, _ error) {
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil, strings.Contains(output, purge.CacheWaitMessage):
		return collectionCompleted, nil
	case hasExited && !exit.Exited():
		return collectionKilled, nil
	case repository.IsPurged && hasExited && exit.ExitCode() == exitcode.Conflict && strings.Contains(output, "other repositories hold its unreachable objects"):
		return collectionHeldByFork, nil
	case repository.IsPurged && strings.Contains(output, maintenance.ErrRepositoryChanged.Error()+" after slot 0,"):
		return collectionOverlappedCreation, nil
	case strings.Contains(output, "superseded by a concurrent operation"):
		return collectionSuperseded, nil
	case strings.Contains(output, "unavailable"):
		return collectionUnavailable, nil
	case hasExited && exit.ExitCode() == exitcode.NotFound:
		return collectionNotFound, nil
	}
	return "", fmt.Errorf("packlog gc: %w: %s", err, output)
}
