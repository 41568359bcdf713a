package differential

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/veltrane/packlog/internal/dev/e2e"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repotest"
)

const (
	commitCount = 80
	roundCount  = 5
)

// scriptGenerator writes a script that publishes a history in rounds, and has
// each of its clients fetch after each round.
type scriptGenerator struct {
	random *rand.Rand
	script strings.Builder
	// publishedCount is the number of commits, in creation order, that branches may point to.
	publishedCount int
	// filters maps each client to the filter option of its clone.
	filters map[string]string
}

func TestRandomHistories(t *testing.T) {
	t.Parallel()
	seedCount := 1
	if os.Getenv(e2e.LongVariable) != "" {
		seedCount = 24
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			format := object.Format(seed / 2 % 2)
			history := repotest.GenerateHistory(t, repotest.HistoryOptions{Seed: uint64(seed), CommitCount: commitCount, Format: format})
			if seed%3 == 0 { // Otherwise the pushes reuse the poor deltas of git fast-import.
				history.Run(t, "", "-c", "pack.threads=1", "repack", "-adf")
			}
			script := generateScript(uint64(seed))
			runForEachVersion(t, seed%2*2, func(t *testing.T, version int) {
				startComparison(t, version, "HISTORY="+history.Directory, "GIT_DEFAULT_HASH="+format.String()).runScript(script)
			})
		})
	}
}

func generateScript(seed uint64) string {
	g := &scriptGenerator{random: rand.New(rand.NewPCG(seed, 2)), filters: map[string]string{}}
	for round := range roundCount {
		g.publishCommits((round + 1) * commitCount / roundCount)
		for _, client := range []string{"first", "second"} {
			if round == 0 {
				g.addClone(client)
				g.ignoreLazyObjects(client, "--filter=tree:2") // With haves, git omits more trees.
			} else {
				g.addFetch(client)
			}
		}
	}
	g.addLine(`git -C "$HISTORY" push "$REMOTE" 'refs/tags/v*' nested blob`)
	g.addFetch("first")
	g.addClone("last")
	g.addLine(`git -C "$HISTORY" push "$REMOTE" tree`)
	g.ignoreLazyObjects("first", "--filter=tree:0") // Git omits a tagged tree that is also a commit's.
	g.addLine("git -C first fetch --tags")
	return g.script.String()
}

func (g *scriptGenerator) addLine(words ...string) {
	g.script.WriteString(strings.Join(words, " ") + "\n")
}

func (g *scriptGenerator) pickOption(options ...string) string {
	return options[g.random.IntN(len(options))]
}

func (g *scriptGenerator) pickCommit() string {
	return fmt.Sprint("refs/commits/", g.random.IntN(g.publishedCount))
}

func (g *scriptGenerator) publishCommits(count int) {
	g.publishedCount = count
	g.addLine(`git -C "$HISTORY" push --force "$REMOTE"`, g.pickOption("--thin", "--no-thin"),
		fmt.Sprintf("refs/commits/%d:refs/heads/main refs/commits/0:refs/tags/root", count-1),
		g.pickCommit()+":refs/heads/"+g.pickOption("a", "b", "c"), fmt.Sprintf("%s:refs/tags/round-%d", g.pickCommit(), count))
	if g.random.IntN(3) == 0 {
		g.addLine(`[packlog] "$PACKLOG" gc "$NAME" --grace 0s`)
		g.addLine(`[git] git -C "$SERVER" repack -adf --keep-unreachable`)
	}
}

func (g *scriptGenerator) pickHistoryLimit() string {
	return g.pickOption("", "", "", "--depth=1", fmt.Sprint("--depth=", 2+g.random.IntN(10)), "--shallow-exclude=root",
		fmt.Sprint("--shallow-since=@", repotest.StartTime+10*g.random.IntN(g.publishedCount)))
}

func (g *scriptGenerator) addClone(client string) {
	filter := g.pickOption("", "", "", "", "--filter=blob:none", "--filter=blob:limit=1k", "--filter=tree:0", "--filter=tree:2")
	g.filters[client] = filter
	g.addLine("git clone", g.pickHistoryLimit(), filter, g.pickOption("", "--no-checkout"), g.pickOption("", "--no-tags"),
		g.pickOption("--single-branch", "--no-single-branch"), `"$REMOTE"`, client)
}

// ignoreLazyObjects stops comparing the trees and blobs of client if it has filter.
// Which of them git leaves to a lazy fetch then depends on the order of its walk.
func (g *scriptGenerator) ignoreLazyObjects(client, filter string) {
	if g.filters[client] == filter {
		g.addLine("git -C", client, "config differential.ignoredTypes 'tree|blob'")
	}
}

func (g *scriptGenerator) addFetch(client string) {
	g.addLine("? git -C", client, "-c fetch.negotiationAlgorithm="+g.pickOption("consecutive", "consecutive", "skipping"),
		"fetch", g.pickOption(g.pickHistoryLimit(), g.pickHistoryLimit(), "", "--unshallow"), g.pickOption("", "", "--tags", "--no-tags", "--prune"))
}
