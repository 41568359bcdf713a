package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/pruning"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// uncontendedClaim implements pruning.Claim.
type uncontendedClaim struct{}

func (uncontendedClaim) TryHold(context.Context) (func(), error) { return func() {}, nil }

// pruneOwner lets a partial pruning pass attachments of name to its output. If it crashes after that, two live packs own them.
func (h *attachmentHistory) pruneOwner(name reponame.Name, crashes bool) {
	commits := h.PushAttachments(name, h.label+"-owned")
	h.Push(name, h.label+"-owned-0", commits[0], noCommit)
	time.Sleep(4 * maintenance.DefaultRetention)
	segmentLimit, files := job.SumObjectCounts(h.Sync(name).Packs), map[string]string{}
	for index := range segmentLimit {
		files[fmt.Sprint(index)] = fmt.Sprint(h.label, " ", index)
	}
	h.Push(name, h.label+"-recent", noCommit, maintenancetest.NewCommitWithFiles(files))
	ctx, cancel := context.WithCancel(h.t.Context())
	defer cancel()
	pruner := maintenancetest.StartInstance(h.t, objstore.Intercept(h.source, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if crashes && request.Kind == objstore.KindCreate && strings.HasPrefix(request.Key, keys.LogRoot) {
			defer cancel()
		}
		return send(ctx)
	}))
	defer pruner.Stop()
	env := job.NewEnvironment(job.Options{Store: pruner.Recorder, OpenRepository: pruner.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(int64(segmentLimit))})
	defer env.Close()
	state := pruner.Sync(name)
	run := &job.Run{Environment: env, Repository: pruner.Open(name), Policy: maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}, InitialState: state}
	if err := pruning.NewPruner(run, buildqueue.New(env), uncontendedClaim{}).PruneObjects(ctx); !crashes {
		require.NoError(h.t, err)
	}
	require.Greater(h.t, h.Sync(name).StagedSegmentCount, state.StagedSegmentCount)
}

func TestOutputsOfPartialPruningsSurviveRandomMaintenance(t *testing.T) {
	seedCount, err := strconv.Atoi(os.Getenv("BACKUP_SEEDS"))
	if err != nil {
		seedCount = defaultSeedCount
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				h := &attachmentHistory{fixture: f, random: rand.New(rand.NewPCG(seed, 1)), label: "first"}
				h.pruneOwner(randomNames[0], seed%2 == 0)
				for step := range 6 {
					h.runStep(step)
					if name := randomNames[h.random.IntN(len(randomNames))]; step == 2 && h.Sync(name).Exists() {
						h.pruneOwner(name, h.random.IntN(2) == 0)
					}
					requireAllIntact(t, f.source)
				}
				f.createSnapshot()
				f.requireCurrentSnapshot()
				h.requireNoGarbage()
			})
		})
	}
}
