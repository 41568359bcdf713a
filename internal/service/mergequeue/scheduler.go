package mergequeue

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// taskKind separates the tasks of one queue, so that a long build delays no landing.
type taskKind uint8

const (
	endingTask taskKind = iota
	buildingTask
	cancelingTask
	takeoverTask
	timeoutTask
)

type taskKey struct {
	repository reponame.Name
	ref        string
	kind       taskKind
}

func (k taskKey) withKind(kind taskKind) taskKey {
	k.kind = kind
	return k
}

// task is the running call for one key, and the one that follows it.
type task struct {
	isRunning bool
	// next is nil unless a call is scheduled for dueAt. timer is set while that call waits only for its time.
	next  func(context.Context)
	dueAt time.Time
	timer *time.Timer
}

// scheduler runs at most one call per key at a time, and keeps at most one more. It is safe for concurrent use.
type scheduler struct {
	ctx     context.Context // It ends with close.
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex sync.Mutex
	tasks map[taskKey]*task
}

func newScheduler() *scheduler {
	ctx, cancel := context.WithCancel(context.Background())
	return &scheduler{ctx: ctx, cancel: cancel, tasks: map[taskKey]*task{}}
}

// schedule calls run after delay, unless a call for key that has not started is due earlier.
func (s *scheduler) schedule(key taskKey, delay time.Duration, run func(context.Context)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	scheduled, dueAt := s.tasks[key], time.Now().Add(delay)
	if s.ctx.Err() != nil || scheduled != nil && scheduled.next != nil && !dueAt.Before(scheduled.dueAt) {
		return
	}
	if scheduled == nil {
		scheduled = &task{}
		s.tasks[key] = scheduled
	}
	scheduled.next, scheduled.dueAt = run, dueAt
	if !scheduled.isRunning {
		s.startTimer(key, scheduled)
	}
}

// startTimer requires the mutex.
func (s *scheduler) startTimer(key taskKey, scheduled *task) {
	if scheduled.timer != nil {
		scheduled.timer.Stop()
	}
	scheduled.timer = time.AfterFunc(time.Until(scheduled.dueAt), func() {
		if run := s.beginCall(scheduled); run != nil {
			defer s.endCall(key, scheduled)
			run(s.ctx)
		}
	})
}

// beginCall returns nil for a timer that was replaced after it had fired.
func (s *scheduler) beginCall(scheduled *task) (run func(context.Context)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil || scheduled.isRunning || scheduled.next == nil {
		return nil
	}
	s.running.Add(1)
	run, scheduled.next, scheduled.isRunning = scheduled.next, nil, true
	return run
}

func (s *scheduler) endCall(key taskKey, scheduled *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.running.Done()
	if scheduled.isRunning = false; scheduled.next != nil && s.ctx.Err() == nil {
		s.startTimer(key, scheduled)
	} else {
		delete(s.tasks, key)
	}
}

func (s *scheduler) close() {
	s.mutex.Lock()
	s.cancel()
	for _, scheduled := range s.tasks {
		scheduled.timer.Stop()
	}
	s.mutex.Unlock()
	s.running.Wait()
}
