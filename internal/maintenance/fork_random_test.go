package maintenance_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var forkNetworkNames = []reponame.Name{project, fork, "team/third", "other/fourth", "other/fifth"}

// forkNetwork changes some names at random, and records what each repository must and may have.
type forkNetwork struct {
	*cluster
	random *rand.Rand
	// byName also holds the last deleted repository of a free name.
	byName  map[reponame.Name]*networkMember
	commits []maintenancetest.Commit
}

type networkMember struct {
	branches map[string]maintenancetest.Commit
	// knownCommits holds those that were pushed to the repository, or to a source before the fork.
	knownCommits []maintenancetest.Commit
}

// Forks of some refs, with ref files, narrowed pins and retained cohorts, keep their refs and objects, gain none of their sources, and leak no key.
func TestRandomForkNetworksStayIntactAndIsolated(t *testing.T) {
	t.Parallel()
	seedCount := uint64(16)
	if os.Getenv("TEST_LONG") != "" {
		seedCount = 64
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnForkingCluster(t, func(t *testing.T, c *cluster) {
				root := &networkMember{branches: map[string]maintenancetest.Commit{"main": baseCommit}}
				network := &forkNetwork{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), byName: map[reponame.Name]*networkMember{project: root}}
				for step := range 60 {
					if network.runRandomStep(); step%20 == 19 {
						network.requireExpectedContent()
					}
				}
				for _, name := range forkNetworkNames {
					if c.Sync(name).Exists() {
						deleteRepository(c, name)
					}
				}
				for range 12 { // Each level of forks needs its own grace periods.
					time.Sleep(maintenance.DefaultRetention)
					_, err := c.CollectActive(t.Context(), defaultPolicy, maintenance.Observer{})
					require.NoError(t, err)
				}
				assertOnlyLogsRemain(c)
			})
		})
	}
}

func (n *forkNetwork) drawName(exists bool) reponame.Name {
	names := slices.DeleteFunc(slices.Clone(forkNetworkNames), func(name reponame.Name) bool { return n.Sync(name).Exists() != exists })
	if len(names) == 0 {
		return ""
	}
	return names[n.random.IntN(len(names))]
}

func (n *forkNetwork) runRandomStep() {
	ctx, admin, name, freeName := n.t.Context(), n.Node.Admin, n.drawName(true), n.drawName(false)
	switch action := n.random.IntN(20); {
	case action < 7:
		n.pushRandomBranch(name)
	case action < 11 && freeName != "":
		n.forkRandomBranches(name, freeName)
	case action == 11 && freeName != "":
		renameRepository(n.cluster, name, freeName)
		n.byName[freeName], n.byName[name] = n.byName[name], nil
	case action < 14 && slices.ContainsFunc(forkNetworkNames, func(other reponame.Name) bool { return other != name && n.Sync(other).Exists() }):
		deleteRepository(n.cluster, name)
	case action == 14 && n.byName[freeName] != nil:
		_, _ = admin.Restore(ctx, "tester", freeName, repoadmin.RestoreOptions{}) // It may have expired.
	case action == 15:
		n.RequireCollect(name, purgePolicy)
	default:
		time.Sleep(2 * shortRetention.Retention)
		if name = forkNetworkNames[n.random.IntN(len(forkNetworkNames))]; n.Sync(name).Slot > 0 {
			n.RequireCollect(name, shortRetention)
		}
	}
}

// pushRandomBranch creates, extends or deletes the default branch or one of three others.
func (n *forkNetwork) pushRandomBranch(name reponame.Name) {
	member, branch := n.byName[name], []string{"main", "agent-0", "agent-1", "agent-2"}[n.random.IntN(4)]
	old, exists := member.branches[branch]
	if exists && branch != "main" && n.random.IntN(3) == 0 {
		n.Push(name, branch, old, noCommit)
		delete(member.branches, branch)
		return
	}
	parents := []maintenancetest.Commit{member.branches["main"]}
	if other, isFound := member.branches[fmt.Sprint("agent-", n.random.IntN(6))]; isFound {
		parents = append(parents, other)
	}
	commit := maintenancetest.NewCommit(fmt.Sprint(n.random.Uint64()), parents...)
	n.Push(name, branch, old, commit)
	member.branches[branch], member.knownCommits, n.commits = commit, append(member.knownCommits, commit), append(n.commits, commit)
}

func (n *forkNetwork) forkRandomBranches(source, target reponame.Name) {
	patterns := [][]string{nil, {"main"}, {"main", "agent-0"}}[n.random.IntN(3)]
	forkRefs(n.cluster, source, target, patterns...)
	member := &networkMember{branches: map[string]maintenancetest.Commit{}, knownCommits: slices.Clone(n.byName[source].knownCommits)}
	for branch, commit := range n.byName[source].branches {
		if patterns == nil || slices.Contains(patterns, branch) {
			member.branches[branch] = commit
		}
	}
	n.byName[target] = member
}

func (n *forkNetwork) requireExpectedContent() {
	reader := n.startInstance()
	for name, member := range n.byName {
		if n.requireIntact(name); !reader.Sync(name).Exists() {
			continue
		}
		refs := reader.ListRefs(name)
		require.Len(n.t, refs, len(member.branches), name)
		for _, ref := range refs {
			require.Equal(n.t, member.branches[ref.Name[len("refs/heads/"):]].ID, ref.ID, "%s of %s", ref.Name, name)
		}
		for _, commit := range n.commits {
			isKnown := slices.ContainsFunc(member.knownCommits, func(known maintenancetest.Commit) bool { return known.ID == commit.ID })
			assert.True(n.t, isKnown || !reader.HasObject(name, commit.BlobID), "%s has a later object of a relative", name)
		}
	}
	assert.Empty(n.t, n.listKeys(keys.LinksRoot))
}
