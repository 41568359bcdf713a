package bench

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const mainUpdateOperation = "update of main"

// mainUpdater advances the default branch like a merge queue: one push at a time, to one URL, without an advertisement.
type mainUpdater struct {
	agent    *agent
	mainline *repogen.Mainline
	// versions maps the ID of each commit to its repogen.Version.
	versions sync.Map
}

func newMainUpdater(f *fixture) *mainUpdater {
	head := f.repository.GetHeadVersion()
	updater := &mainUpdater{
		agent:    &agent{fixture: f, branch: f.repository.GetHead().Name, history: []*pushRecord{{commit: head.Commit, acknowledgedAt: time.Unix(0, 0)}}},
		mainline: f.repository.NewMainline(f.seed, "maintainer"),
	}
	updater.versions.Store(head.ID, head)
	return updater
}

// prepareMainUpdates returns the load that advances the default branch for duration, at most at rate per second.
func (f *fixture) prepareMainUpdates(ctx context.Context, rate float64, duration time.Duration) loadFunc {
	f.mainUpdater = newMainUpdater(f)
	interval := time.Duration(float64(time.Second) / rate)
	return func(results *recorder) {
		for offset := time.Duration(0); offset < duration && ctxtime.SleepUntil(ctx, results.startedAt.Add(offset)); offset += interval {
			startedAt := time.Now()
			err := f.mainUpdater.pushCommit(ctx)
			results.recordOperation(mainUpdateOperation, startedAt, err)
			if err != nil || time.Since(results.startedAt) >= duration {
				return
			}
		}
	}
}

func (u *mainUpdater) pushCommit(ctx context.Context) error {
	push, err := u.mainline.CreateCommit()
	if err != nil {
		return err
	}
	u.versions.Store(push.ID, push.Version)
	u.agent.next, u.agent.previousID = push, push.Parent.ID
	f := u.agent.fixture
	return u.agent.pushWith(ctx, func(ctx context.Context) error {
		return getPushError(f.client.WithURL(f.server.GetEndpoints().RequestURLs[0]).SendPush(ctx, f.name, u.agent.getRequest()))
	})
}

// getHeadVersion returns the version of the default branch at id, which checkRefs has accepted.
func (f *fixture) getHeadVersion(id object.ID) repogen.Version {
	if f.mainUpdater == nil {
		return f.repository.GetHeadVersion()
	}
	version, _ := f.mainUpdater.versions.Load(id)
	return version.(repogen.Version)
}
