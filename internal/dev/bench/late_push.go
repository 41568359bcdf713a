package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// latePushObjectCount counts a commit, its root tree and one blob.
const latePushObjectCount = 3

// lateCloneFlags holds the flags of git clone for each value of LatePush.Kinds.
var lateCloneFlags = map[string][]string{
	"full": nil, "blobless": {"--filter=blob:none"}, "depth-1": {"--depth=1"}, "sparse": {"--depth=1", "--filter=blob:none", "--sparse"},
}

// LatePush measures a push of one small file by stock git, from a clone that the default branch has left far behind.
type LatePush struct {
	Updates int      `help:"Updates of the default branch between the clone and the push." default:"1040"`
	Kinds   []string `help:"Kinds of clone, of ${enum}; one run for each." enum:"full,blobless,depth-1,sparse" default:"full,blobless,depth-1,sparse" placeholder:"KIND"`
}

// lateClone is a clone with one new commit.
type lateClone struct {
	kind, branch string
	git          stockgit.Directory
	base, commit object.ID
}

// Run runs the workload.
func (w *LatePush) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no ref-limited tokens.
	repository, err := h.setUp(ctx, 1, "default")
	if err != nil {
		return err
	}
	repository.Refs = repository.Refs[:1] // A tag or another branch would be a common base.
	f := h.newFixture(h.cluster, repository)
	relay, err := target.StartByteCounter(h.cluster.GetEndpoints().RequestURLs[0])
	if err != nil {
		return err
	}
	defer relay.Close()
	if err := h.importFixtures(ctx, f); err != nil {
		return err
	}
	var clones []lateClone
	var changedBytes int
	if err := h.cluster.RunWithoutLatency(ctx, func() (err error) {
		if clones, err = w.createClones(ctx, h, f, relay.URL); err != nil {
			return err
		}
		h.logf("updating the default branch %d times", w.Updates)
		changedBytes, err = h.ageFixture(ctx, f, w.Updates)
		return err
	}); err != nil {
		return err
	}
	for _, clone := range clones {
		if err := w.measurePush(ctx, h, f, relay, clone, changedBytes); err != nil {
			return err
		}
	}
	return nil
}

func (w *LatePush) createClones(ctx context.Context, h *Harness, f *fixture, serverURL string) (clones []lateClone, _ error) {
	root, err := os.MkdirTemp("", "packlog-clones-")
	if err != nil {
		return nil, err
	}
	h.cleanups = append(h.cleanups, func() error { return os.RemoveAll(root) })
	for index, kind := range w.Kinds {
		name := fmt.Sprint("agent-", index)
		clone := lateClone{kind: kind, branch: "refs/heads/" + name + "/work", git: stockgit.Directory(filepath.Join(root, name)), base: f.repository.GetHead().ID}
		token, err := f.server.CreateToken(f.name, "refs/heads/"+name+"/*")
		if err != nil {
			return nil, err
		}
		remote, err := formatRemote(serverURL, token, f.name)
		if err == nil {
			err = clone.cloneAndCommit(ctx, remote)
		}
		if err != nil {
			return nil, err
		}
		clones = append(clones, clone)
	}
	return clones, nil
}

func (c *lateClone) cloneAndCommit(ctx context.Context, remote string) error {
	if _, err := stockgit.Directory("").Run(ctx, slices.Concat([]string{"clone", "--quiet"}, lateCloneFlags[c.kind], []string{remote, string(c.git)})...); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(string(c.git), "task-notes.txt"), []byte(c.branch), 0o600); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"add", "task-notes.txt"}, {"-c", "user.name=agent", "-c", "user.email=agent@example.com", "commit", "--message=Add notes"}} {
		if _, err := c.git.Run(ctx, arguments...); err != nil {
			return err
		}
	}
	id, err := c.git.Run(ctx, "rev-parse", "HEAD")
	if err == nil {
		c.commit, err = object.SHA1.ParseID(id)
	}
	return err
}

// measurePush then deletes the branch, which would be a common base for the next clone.
func (w *LatePush) measurePush(ctx context.Context, h *Harness, f *fixture, relay *target.ByteCounter, clone lateClone, changedBytes int) error {
	relay.TakeCounts()
	label := fmt.Sprintf("a push from a %s clone, %d updates behind", clone.kind, w.Updates)
	run, err := h.measureRun(ctx, f.server, label, func(results *recorder) {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		startedAt := time.Now()
		_, err := clone.git.Run(ctx, "push", "origin", "HEAD:"+clone.branch)
		results.recordOperation(pushOperation, startedAt, err)
	})
	if err != nil {
		return err
	}
	sentBytes, receivedBytes := relay.TakeCounts()
	run.AddMetric("sent by git", float64(sentBytes)/1e3, "KB")
	run.AddMetric("received by git", float64(receivedBytes)/1e3, "KB")
	run.AddMetric("pushed to the default branch since the clone", float64(changedBytes)/1e3, "KB")
	if run.FailureCount > 0 {
		return nil
	}
	return h.cluster.RunWithoutLatency(ctx, func() error {
		fetched, err := f.client.Fetch(ctx, f.name, gitclient.FetchRequest{Wants: []object.ID{clone.commit}, Haves: []object.ID{clone.base}})
		deletion := gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: clone.branch, Old: clone.commit}}}
		run.AddFailure(errors.Join(err, checkObjectCount(fetched.ObjectCount, latePushObjectCount), getPushError(f.client.Push(ctx, f.name, deletion))))
		return h.cluster.WaitUntilQuiet(ctx)
	})
}
