package maintenance_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// largeCommitFileCount lets a pruning drop 16 objects of an inherited pack for each that it copies.
const largeCommitFileCount = 100

// closureNetwork is a forkNetwork whose packs mix reachable commits with unreachable ones that have their parents in other packs.
type closureNetwork struct {
	forkNetwork
	// parentIDs holds the parents of each commit, and contentLabels one unique string for its tree and for each of its blobs.
	parentIDs     map[object.ID][]object.ID
	contentLabels map[object.ID][]string
}

// A push trusts that every object of a live pack has all its descendants, whichever inherited packs the prunings have dropped.
func TestRandomPruningsOfForksKeepLivePacksClosed(t *testing.T) {
	t.Parallel()
	seedCount := uint64(8)
	if os.Getenv("TEST_LONG") != "" {
		seedCount = 16
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnForkingCluster(t, func(_ *testing.T, c *cluster) {
				root := &networkMember{branches: map[string]maintenancetest.Commit{"main": baseCommit}, knownCommits: []maintenancetest.Commit{baseCommit}}
				n := &closureNetwork{
					forkNetwork: forkNetwork{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), byName: map[reponame.Name]*networkMember{project: root}},
					parentIDs:   map[object.ID][]object.ID{}, contentLabels: map[object.ID][]string{baseCommit.ID: {"base tree", "base blob"}},
				}
				n.pushMergeGroups(project, 4)
				n.forkDefaultBranch(project, fork)
				for range 25 {
					n.runRandomStep()
					n.requireClosedAndFetchable()
				}
				n.requireExpectedContent()
				n.pruneLostPack(n.drawFork())
			})
		})
	}
}

// drawFork prefers a repository with inherited packs.
func (n *closureNetwork) drawFork() (name reponame.Name) {
	for range 3 {
		name = n.drawName(true)
		if state := n.Sync(name); slices.ContainsFunc(state.Packs, state.IsInherited) {
			break
		}
	}
	return name
}

func (n *closureNetwork) runRandomStep() {
	name, freeName := n.drawFork(), n.drawName(false)
	switch action := n.random.IntN(28); {
	case action < 2:
		n.pushMergeGroups(name, 2)
	case action < 4:
		n.reviveCommit(name)
	case action < 6:
		n.deleteBranches(name)
	case action < 8 && freeName != "":
		n.forkDefaultBranch(name, freeName)
	case action == 8 && freeName != "":
		n.forkRandomBranches(name, freeName)
	case action == 9 && freeName != "":
		renameRepository(n.cluster, name, freeName)
		n.byName[freeName], n.byName[name] = n.byName[name], nil
	case action == 10:
		if other := n.drawName(true); other != name {
			deleteRepository(n.cluster, other)
		}
	case action == 11:
		n.purgeCommit(name)
	case action < 15:
		time.Sleep(time.Hour)
		n.collectRandomName([]maintenance.Policy{purgePolicy, zeroGrace, shortRetention}[n.random.IntN(3)])
	case action < 17:
		time.Sleep(time.Hour)
		n.collectWithConcurrentChanges(name, shortRetention, 0)
	case action < 20:
		n.pruneBesideRecentPacks(name)
	case action == 20:
		require.NoError(n.t, n.TrySealPacks(n.t.Context(), n.drawName(true)))
	case action == 21:
		require.NoError(n.t, n.TryMergeWithAttachments(n.t.Context(), n.drawName(true)))
	case action == 22 && n.byName[freeName] != nil:
		_, _ = n.Node.Admin.Restore(n.t.Context(), "tester", freeName, repoadmin.RestoreOptions{}) // It may have expired.
	default:
		time.Sleep(time.Hour)
		n.RequireCollect(name, shortRetention)
	}
}

// tryPushCommit adds a commit with fileCount files. The push is rejected if a pruning has dropped parent.
func (n *closureNetwork) tryPushCommit(name reponame.Name, branch string, fileCount int, parent maintenancetest.Commit) {
	files := map[string]string{"shared": fmt.Sprint("shared ", n.random.IntN(20))}
	for index := range fileCount {
		files[fmt.Sprint(index)] = fmt.Sprint(len(n.commits), " ", index)
	}
	commit := maintenancetest.NewCommitWithFiles(files, parent)
	n.commits, n.byName[name].knownCommits = append(n.commits, commit), append(n.byName[name].knownCommits, commit)
	n.parentIDs[commit.ID], n.contentLabels[commit.ID] = []object.ID{parent.ID}, append(slices.Collect(maps.Values(files)), fmt.Sprint("tree ", commit.ID))
	n.tryMoveBranch(name, branch, commit)
}

func (n *closureNetwork) tryMoveBranch(name reponame.Name, branch string, commit maintenancetest.Commit) {
	member := n.byName[name]
	result, err := n.TryPush(n.t.Context(), name, branch, member.branches[branch], commit)
	if require.NoError(n.t, err); result.Verdict.IsAccepted() {
		member.branches[branch] = commit
	}
}

func (n *closureNetwork) drawCommit(name reponame.Name) maintenancetest.Commit {
	known := n.byName[name].knownCommits
	return known[n.random.IntN(len(known))]
}

// pushMergeGroups adds groupCount merged packs. Each has a commit of the default branch or a large one, and a small one with any parent.
func (n *closureNetwork) pushMergeGroups(name reponame.Name, groupCount int) {
	for range groupCount {
		if tip := n.byName[name].branches["main"]; n.random.IntN(2) == 0 {
			n.tryPushCommit(name, "main", 1, tip)
		} else {
			n.tryPushCommit(name, "large", largeCommitFileCount, tip)
		}
		n.tryPushCommit(name, "agent-0", 1, n.drawParent(name))
		state := n.Sync(name)
		inputs := job.ListMergeablePacks(state)
		if inputs = inputs[max(len(inputs)-2, 0):]; len(inputs) == 2 && !slices.ContainsFunc(inputs, odb.IsOptimized) {
			n.mergePacks(n.Instance, name, state, inputs, repack.Detachment{})
		}
	}
}

// drawParent prefers the tip of agent-0, so that unreachable commits form a chain across packs.
func (n *closureNetwork) drawParent(name reponame.Name) maintenancetest.Commit {
	if tip, exists := n.byName[name].branches["agent-0"]; exists && n.random.IntN(4) > 0 {
		return tip
	}
	return n.drawCommit(name)
}

// reviveCommit points a ref to any earlier commit, or to a new child of it, without sending that commit.
func (n *closureNetwork) reviveCommit(name reponame.Name) {
	if commit := n.drawCommit(name); n.random.IntN(2) == 0 {
		n.tryPushCommit(name, "revived", 1, commit)
	} else {
		n.tryMoveBranch(name, "revived", maintenancetest.Commit{ID: commit.ID})
	}
}

func (n *closureNetwork) deleteBranches(name reponame.Name) {
	branches := n.byName[name].branches
	for _, branch := range slices.Sorted(maps.Keys(branches)) {
		if branch != "main" {
			n.Push(name, branch, branches[branch], noCommit)
			delete(branches, branch)
		}
	}
}

func (n *closureNetwork) forkDefaultBranch(source, target reponame.Name) {
	forkRefs(n.cluster, source, target, "main")
	member := n.byName[source]
	n.byName[target] = &networkMember{branches: map[string]maintenancetest.Commit{"main": member.branches["main"]}, knownCommits: slices.Clone(member.knownCommits)}
}

// purgeCommit purges the blob of an unreachable commit, and no other object than those that reach it.
func (n *closureNetwork) purgeCommit(name reponame.Name) {
	if commit := n.drawCommit(name); !n.listReachableObjects(name)[commit.ID.String()] && n.HasObject(name, commit.BlobID) {
		n.requirePurge(name, purge.Request{ObjectIDs: []object.ID{commit.BlobID}, KeepsOtherObjects: true})
		require.False(n.t, n.HasObject(name, commit.BlobID))
	}
}

// collectRandomName also collects deleted and renamed repositories.
func (n *closureNetwork) collectRandomName(policy maintenance.Policy) {
	if name := forkNetworkNames[n.random.IntN(len(forkNetworkNames))]; n.Sync(name).Slot > 0 {
		n.RequireCollect(name, policy)
	}
}

// pruneBesideRecentPacks collects while the recent packs exceed one segment, so that the pruning is partial.
func (n *closureNetwork) pruneBesideRecentPacks(name reponame.Name) {
	const segmentLimit = largeCommitFileCount * 3 / 2
	n.tryPushCommit(name, "discarded", 1, n.drawCommit(name))
	n.deleteBranches(name)
	time.Sleep(time.Hour)
	for range 2 {
		n.tryPushCommit(name, "large", largeCommitFileCount, n.byName[name].branches["main"])
	}
	n.reviveCommit(name)
	n.collectWithConcurrentChanges(name, maintenance.Policy{Retention: 40 * time.Minute}, buildqueue.GetMemoryLimit(segmentLimit))
}

// collectWithConcurrentChanges may pause after a random request, for a push and possibly a fork or another collection. A memoryLimit of 0 is the default.
func (n *closureNetwork) collectWithConcurrentChanges(name reponame.Name, policy maintenance.Policy, memoryLimit int64) {
	paused := n.startInstance()
	defer paused.Stop()
	sweeper := maintenance.New(maintenance.Options{
		Store: paused.Recorder, OpenRepository: paused.Open, ThreadCount: 1, MemoryLimit: memoryLimit,
		Forks: job.ForkPolicy{RetainedCohortSize: 1, MinDroppedBytes: 1},
	})
	defer sweeper.Close()
	pause := paused.PauseAfterRequests(n.random.IntN(100))
	collection := startTask(n.t, func(ctx context.Context) {
		_, err := sweeper.Collect(ctx, name, policy, maintenance.Observer{})
		assert.NoError(n.t, err)
	})
	select {
	case <-pause.Reached:
		n.reviveCommit(name)
		if action, freeName := n.random.IntN(3), n.drawName(false); action == 0 && freeName != "" {
			n.forkDefaultBranch(name, freeName)
		} else if action == 1 {
			n.collectRandomName(shortRetention)
		}
	case <-collection.done:
	}
	pause.Resume()
	<-collection.done
}

// pruneLostPack deletes a live pack from the store. The collection must either fail, or drop that pack and leave the others closed.
func (n *closureNetwork) pruneLostPack(name reponame.Name) {
	packs := n.SyncExpanded(name).Packs
	lostKey := packs[n.random.IntN(len(packs))].Key
	n.Stop()
	require.NoError(n.t, n.store.Delete(n.t.Context(), lostKey))
	n.Instance = maintenancetest.StartForkingInstance(n.t, n.store)
	time.Sleep(time.Hour)
	_, err := n.TryCollect(n.t.Context(), name, shortRetention)
	if !repostate.NewKeySet(n.SyncExpanded(name).Packs)[lostKey] {
		report, err := n.Verify(name)
		require.NoError(n.t, err)
		require.Empty(n.t, slices.DeleteFunc(report.Problems, func(problem verify.Problem) bool { return problem.Subject == lostKey }), "a pin may still cover %s", lostKey)
	} else {
		require.Error(n.t, err)
	}
}

// listReachableObjects returns the commit IDs and contentLabels that the expected branches of name reach.
func (n *closureNetwork) listReachableObjects(name reponame.Name) map[string]bool {
	isReachable := map[string]bool{}
	var pending []object.ID
	for _, commit := range n.byName[name].branches {
		pending = append(pending, commit.ID)
	}
	for ; len(pending) > 0; pending = append(pending[1:], n.parentIDs[pending[0]]...) {
		isReachable[pending[0].String()] = true
		for _, content := range n.contentLabels[pending[0]] {
			isReachable[content] = true
		}
	}
	return isReachable
}

// requireClosedAndFetchable verifies and clones every repository on a cold instance.
func (n *closureNetwork) requireClosedAndFetchable() {
	reader := n.startInstance()
	defer reader.Stop()
	for name, member := range n.byName {
		report, err := reader.Verify(name)
		require.NoError(n.t, err)
		require.Empty(n.t, report.Problems, name)
		if reader.Sync(name).Exists() {
			require.Equal(n.t, len(n.listReachableObjects(name)), countFetchedObjects(n.t, reader, name, member.branches), name)
		}
	}
}

// countFetchedObjects returns the object count of the pack that a fetch of branches receives.
func countFetchedObjects(t *testing.T, instance *maintenancetest.Instance, name reponame.Name, branches map[string]maintenancetest.Commit) int {
	var request strings.Builder
	for _, commit := range branches {
		fmt.Fprintf(&request, "0032want %s\n", commit.ID)
	}
	var response bytes.Buffer
	input := strings.NewReader(request.String() + "00000009done\n")
	require.NoError(t, instance.Node.UploadPack.ServeStateless(t.Context(), instance.Open(name), uploadpack.Request{}, input, &response))
	header, isPack := bytes.CutPrefix(response.Bytes(), []byte("0008NAK\nPACK"))
	require.True(t, isPack, "%.200q", response.Bytes())
	return int(binary.BigEndian.Uint32(header[4:]))
}
