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
	switch w.faultIndex++; w.faultIndex % 6 {
	case 1:
		w.countFault("instance killed")
		instance.Kill()
	case 2:
		w.countFault("instance paused")
		instance.Pause()
		w.sleepUpTo(ctx, maxPause)
		instance.Resume()
		return nil
	case 3:
		w.countFault("instance cut off from the store")
		return w.cutOffInstance(ctx, instance.Name)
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
// announcement, for long enough that a collector fences the upload.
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

// startCollector starts packlog gc with zero grace on repository.
func (w *faultWorker) startCollector(ctx context.Context, repository Repository) (*exec.Cmd, *collectorOutput, error) {
	arguments := []string{"gc", repository.Name, "--grace=0s"}
	if repository.IsPurged {
		arguments = append(arguments, "--retention=0s")
	}
	// On a busy repository a collector can take minutes, which must not prolong the run.
	running, stop := context.WithDeadline(ctx, w.deadline)
	output := &collectorOutput{stopCollector: stop}
	command, err := w.Cluster.StartCommand(ctx, output, arguments...)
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
	if bytes.Contains(data, []byte(maintenance.CacheWaitMessage)) {
		o.stopCollector()
	}
	return o.Builder.Write(data)
}

func (w *faultWorker) runCollector(ctx context.Context, repository Repository) error {
	command, output, err := w.startCollector(ctx, repository)
	if err != nil {
		return err
	}
	w.sleep(ctx, minFaultDuration)
	return w.checkCollectorResult(repository, command.Wait(), output.String())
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
	command, output, err := w.startCollector(ctx, repository)
	if err != nil {
		return err
	}
	// A signal fails only if the collector has already exited.
	w.sleepUpTo(ctx, maxDowntime)
	if w.faultIndex++; w.faultIndex%2 == 1 {
		w.countFault("collector paused")
		_ = command.Process.Signal(syscall.SIGSTOP)
		w.sleepUpTo(ctx, maxCutOff)
		_ = command.Process.Signal(syscall.SIGCONT)
	} else {
		_ = command.Process.Kill()
	}
	return w.checkCollectorResult(repository, command.Wait(), output.String())
}

// checkCollectorResult returns an error unless the collector succeeded, was killed, failed on an injected
// fault, reported a fork that keeps purged objects, or repeatedly lost against other collectors.
func (w *faultWorker) checkCollectorResult(repository Repository, err error, output string) error {
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil, strings.Contains(output, maintenance.CacheWaitMessage):
		w.countFault("collection completed")
	case hasExited && !exit.Exited():
		w.countFault("collector killed")
	case repository.IsPurged && hasExited && exit.ExitCode() == exitcode.Conflict && strings.Contains(output, "other repositories hold its unreachable objects"):
		w.countFault("purge incomplete because of a fork")
	case repository.IsPurged && strings.Contains(output, maintenance.ErrRepositoryChanged.Error()+" after slot 0,"):
		w.countFault("purge overlapped the first push")
	case strings.Contains(output, "unavailable"), strings.Contains(output, "superseded by a concurrent operation"),
		hasExited && exit.ExitCode() == exitcode.NotFound:
		w.countFault("collection failed cleanly")
	default:
		return fmt.Errorf("packlog gc: %w: %s", err, output)
	}
	return nil
}
