package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/veltrane/packlog/internal/dev/balancer"
)

const (
	startTimeout      = 2 * time.Minute
	readyPollInterval = 25 * time.Millisecond
	logTailSize       = 2000
)

var readinessClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

// Process is a part of the cluster. It keeps its address when it starts again.
// Start must not be called concurrently with itself.
type Process struct {
	// Name is also an instance's name in faultproxy.Faults.CutOffClients.
	Name string
	URL  string
	// LogPath receives the process's output, across restarts.
	LogPath string

	group       *processGroup
	arguments   []string
	environment []string
	readyURL    string
	current     atomic.Pointer[execution]
}

// execution is one run of a Process.
type execution struct {
	command *exec.Cmd
	exited  chan struct{}
	// signaled is set once the cluster's user has asked the process to end.
	signaled atomic.Bool
}

// Start runs the process with additional NAME=VALUE variables, and waits until it is ready.
func (p *Process) Start(ctx context.Context, extraEnvironment ...string) error {
	if p.IsRunning() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	run := &execution{command: exec.Command(p.arguments[0], p.arguments[1:]...), exited: make(chan struct{})}
	run.command.Env = slices.Concat(p.environment, extraEnvironment)
	run.command.Stdout, run.command.Stderr = logFile, logFile
	if err := p.group.startMember(run.command); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.current.Store(run)
	go func() {
		_ = run.command.Wait()
		close(run.exited)
	}()
	return p.waitUntilReady(ctx, run)
}

func (p *Process) waitUntilReady(ctx context.Context, run *execution) error {
	timeout := time.After(startTimeout)
	for !balancer.IsReady(ctx, readinessClient, p.readyURL) {
		select {
		case <-time.After(readyPollInterval):
		case <-run.exited:
			return p.describeExit(run)
		case <-timeout:
			return fmt.Errorf("%s is not ready after %s:\n%s", p.Name, startTimeout, p.readLogTail())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// GetPID returns the process ID of the latest start.
func (p *Process) GetPID() int {
	if run := p.current.Load(); run != nil {
		return run.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the process has started and not exited. It may be paused.
func (p *Process) IsRunning() bool {
	run := p.current.Load()
	if run == nil {
		return false
	}
	select {
	case <-run.exited:
		return false
	default:
		return true
	}
}

// CheckCrash returns an error if the process has exited without Kill or Terminate.
func (p *Process) CheckCrash() error {
	if run := p.current.Load(); run != nil && !p.IsRunning() && !run.signaled.Load() {
		return p.describeExit(run)
	}
	return nil
}

// CheckLog returns an error if the process has logged a panic, even one that it survived.
func (p *Process) CheckLog() error {
	log, _ := os.ReadFile(p.LogPath)
	if index := bytes.Index(log, []byte("panic")); index >= 0 {
		return fmt.Errorf("%s logged a %s", p.Name, log[index:min(index+logTailSize, len(log))])
	}
	return nil
}

// Kill sends SIGKILL and waits for the process to exit.
func (p *Process) Kill() { p.stopWithSignal(syscall.SIGKILL) }

// Terminate sends SIGTERM and waits for the process to drain and exit.
func (p *Process) Terminate() { p.stopWithSignal(syscall.SIGTERM) }

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

func (p *Process) stopWithSignal(signal syscall.Signal) {
	if !p.IsRunning() {
		return
	}
	run := p.current.Load()
	run.signaled.Store(true)
	p.sendSignal(signal)
	p.Resume()
	<-run.exited
}

func (p *Process) sendSignal(signal syscall.Signal) {
	if run := p.current.Load(); run != nil {
		_ = run.command.Process.Signal(signal) // It fails only if the process has exited.
	}
}

func (p *Process) describeExit(run *execution) error {
	return fmt.Errorf("%s ended with %s:\n%s", p.Name, run.command.ProcessState, p.readLogTail())
}

func (p *Process) readLogTail() []byte {
	log, _ := os.ReadFile(p.LogPath)
	return bytes.TrimSpace(log[max(len(log)-logTailSize, 0):])
}

// Instance is a packlog server.
type Instance struct {
	*Process
	CacheDirectory string
}

// WipeCache deletes the cache directory of an instance that is not running.
func (i *Instance) WipeCache() error { return os.RemoveAll(i.CacheDirectory) }
