package simulation

import "sync"

// taskGroup is a sync.WaitGroup that allows Go during Wait while no task runs.
// An instance's background work may send a request at any time.
type taskGroup struct {
	changed      *sync.Cond
	runningCount int
}

func newTaskGroup() *taskGroup { return &taskGroup{changed: sync.NewCond(&sync.Mutex{})} }

// Go runs task in a new goroutine.
func (g *taskGroup) Go(task func()) {
	g.addCount(1)
	go func() {
		defer g.addCount(-1)
		task()
	}()
}

// Wait returns once no task runs.
func (g *taskGroup) Wait() {
	g.changed.L.Lock()
	defer g.changed.L.Unlock()
	for g.runningCount > 0 {
		g.changed.Wait()
	}
}

func (g *taskGroup) addCount(delta int) {
	g.changed.L.Lock()
	defer g.changed.L.Unlock()
	g.runningCount += delta
	g.changed.Broadcast()
}
