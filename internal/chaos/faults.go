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

	"github.com/veltrane/packlog/internal/devcluster"
	"github.com/veltrane/packlog/internal/exitcode"
	"github.com/veltrane/packlog/internal/faultproxy"
)

const (
	maxDowntime        = 3 * time.Second
	maxCutOff          = 30 * time.Second
	maxRestartAttempts = 5
)

func (l *lane) disturbInstance(ctx context.Context, instance *devcluster.Instance) error {
	l.sleepUpTo(ctx, maxDowntime)
	if err := instance.CheckCrash(); err != nil {
		return err
	}
	switch l.faultIndex++; l.faultIndex % 6 {
	case 1:
		l.countFault("instance killed")
		instance.Kill()
	case 2:
		l.countFault("instance paused")
		instance.Pause()
		l.sleepUpTo(ctx, maxPause)
		instance.Resume()
		return nil
	case 3:
		l.countFault("instance cut off from the store")
		return l.cutOffInstance(ctx, instance.Name)
	case 4:
		l.countFault("instance killed and wiped")
		instance.Kill()
		if err := instance.WipeCache(); err != nil {
			return err
		}
	case 5:
		l.pauseRepeatedly(ctx, instance)
		return nil
	default:
		l.countFault("instance terminated")
		instance.Terminate()
	}
	l.sleepUpTo(ctx, maxDowntime)
	return l.restartInstance(ctx, instance)
}

// pauseRepeatedly has many chances to stop a writer between an upload and its
// announcement, for long enough that a collector fences the upload.
func (l *lane) pauseRepeatedly(ctx context.Context, instance *devcluster.Instance) {
	for range 8 {
		l.countFault("instance paused briefly")
		instance.Pause()
		l.sleep(ctx, min(2*time.Second, l.Duration/30))
		instance.Resume()
		l.sleepUpTo(ctx, time.Second)
	}
}

// restartInstance tries again as a supervisor would: the start-up probe fails during a store outage.
func (l *lane) restartInstance(ctx context.Context, instance *devcluster.Instance) (err error) {
	for range maxRestartAttempts {
		if err = instance.Start(ctx, l.InstanceEnvironment...); err == nil || !strings.Contains(err.Error(), "unavailable") {
			break
		}
	}
	return err
}

func (l *lane) cutOffInstance(ctx context.Context, name string) error {
	return l.holdFault(ctx, maxCutOff,
		func(faults *faultproxy.Faults) { faults.CutOffClients = append(faults.CutOffClients, name) },
		func(faults *faultproxy.Faults) {
			faults.CutOffClients = slices.DeleteFunc(faults.CutOffClients, func(client string) bool { return client == name })
		})
}

func (l *lane) holdFault(ctx context.Context, limit time.Duration, inject, heal func(*faultproxy.Faults)) error {
	if err := l.changeFaults(ctx, inject); err != nil {
		return err
	}
	l.sleepUpTo(ctx, limit)
	return l.changeFaults(ctx, heal)
}

func (l *lane) disturbStore(ctx context.Context) error {
	if l.sleep(ctx, min(30*time.Second, l.Duration/4)); time.Now().After(l.deadline) {
		return nil
	}
	switch l.faultIndex++; l.faultIndex % 3 {
	case 1:
		l.countFault("store killed")
		return l.Cluster.RestartStore(ctx)
	case 2:
		l.countFault("store outage")
		return l.holdFault(ctx, maxStoreOutage,
			func(faults *faultproxy.Faults) { faults.Outage = true },
			func(faults *faultproxy.Faults) { faults.Outage = false })
	default:
		l.countFault("store degraded")
		return l.holdFault(ctx, maxStoreOutage,
			func(faults *faultproxy.Faults) { faults.LostReplyRate, faults.DelayedEffectRate = 0.25, 0.1 },
			func(faults *faultproxy.Faults) {
				usual := addRequestFaults(*faults)
				faults.LostReplyRate, faults.DelayedEffectRate = usual.LostReplyRate, usual.DelayedEffectRate
			})
	}
}

// startCollector starts packlog gc with zero grace on repository.
func (l *lane) startCollector(ctx context.Context, repository Repository) (*exec.Cmd, *bytes.Buffer, error) {
	arguments := []string{"gc", repository.Name, "--grace=0s"}
	if repository.IsPurged {
		arguments = append(arguments, "--retention=0s")
	}
	var output bytes.Buffer
	command, err := l.Cluster.StartCommand(ctx, &output, arguments...)
	if err == nil { // On a busy repository a collector can take minutes, which must not prolong the run.
		time.AfterFunc(time.Until(l.deadline), func() { _ = command.Process.Kill() })
	}
	return command, &output, err
}

func (l *lane) runCollector(ctx context.Context, repository Repository) error {
	command, output, err := l.startCollector(ctx, repository)
	if err != nil {
		return err
	}
	l.sleep(ctx, minFaultDuration)
	return l.judgeCollector(command.Wait(), output.String())
}

// collectLifecycleRepository runs a collector concurrently with deletions, restores and renames.
func (l *lane) collectLifecycleRepository(ctx context.Context) error {
	if name := l.Traffic.lifecycleRepository.Load(); name != nil {
		return l.runCollector(ctx, Repository{Name: *name})
	}
	l.sleep(ctx, minFaultDuration)
	return nil
}

// disturbCollector pauses or kills a collector that competes with those of runCollector.
func (l *lane) disturbCollector(ctx context.Context) error {
	command, output, err := l.startCollector(ctx, l.Traffic.ListActiveRepositories()[l.random.IntN(activeRepositoryCount)])
	if err != nil {
		return err
	}
	// A signal fails only if the collector has already exited.
	l.sleepUpTo(ctx, maxDowntime)
	if l.faultIndex++; l.faultIndex%2 == 1 {
		l.countFault("collector paused")
		_ = command.Process.Signal(syscall.SIGSTOP)
		l.sleepUpTo(ctx, maxCutOff)
		_ = command.Process.Signal(syscall.SIGCONT)
	} else {
		_ = command.Process.Kill()
	}
	return l.judgeCollector(command.Wait(), output.String())
}

// judgeCollector returns an error unless the collector succeeded, was killed, met an injected
// fault, or repeatedly lost against other collectors.
func (l *lane) judgeCollector(err error, output string) error {
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil:
		l.countFault("collection completed")
	case hasExited && !exit.Exited():
		l.countFault("collector killed")
	case strings.Contains(output, "unavailable"), strings.Contains(output, "superseded by a concurrent operation"),
		hasExited && exit.ExitCode() == exitcode.NotFound:
		l.countFault("collection failed cleanly")
	default:
		return fmt.Errorf("packlog gc: %w: %s", err, output)
	}
	return nil
}
