// Package repotest generates random histories with stock git and stores them
// in a bucket in memory, so that tests can compare packlog's answers with git's.
package repotest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
)

// StartTime is the Unix time of the first commit of a History.
const StartTime = 1_700_000_000

// Clock selects the commit times of a History.
type Clock int

// The clocks.
const (
	// Monotonic gives commit i the time StartTime + 10*i.
	Monotonic Clock = iota
	// Constant gives every commit the same time.
	Constant
	// Skewed gives every commit a random time.
	Skewed
)

// HistoryOptions selects a History.
type HistoryOptions struct {
	Seed        uint64
	CommitCount int
	Format      object.Format
	Clock       Clock
}

// History is a git repository with branches, merges, reverts, renamed
// directories, a submodule, and annotated tags of every object type.
type History struct {
	gittest.Git
	// Commits is in creation order. Commit i is the value of refs/commits/<i>,
	// and the last one is refs/heads/main.
	Commits []object.ID
}

// GenerateHistory returns a history that depends only on options.
func GenerateHistory(t testing.TB, options HistoryOptions) *History {
	t.Helper()
	generator := &generator{options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	for index := range options.CommitCount {
		generator.writeCommit(index)
	}
	generator.writeRefs()
	history := &History{Git: gittest.InitGit(t, options.Format)}
	history.Run(t, generator.stream.String(), "fast-import", "--quiet")
	history.Commits = history.ListIDs(t, "", "for-each-ref", "--sort=version:refname", "--format=%(objectname)", "refs/commits")
	for name, target := range map[string]string{"tree": "main^{tree}", "blob": "main:README", "nested": "v0"} {
		history.Run(t, "", "-c", "user.name=T", "-c", "user.email=t@example.com", "tag", "--message=tag", name, target)
	}
	return history
}

// generator writes the input of git fast-import.
type generator struct {
	options HistoryOptions
	random  *rand.Rand
	stream  strings.Builder
	// snapshots holds the content, by path, of each commit.
	snapshots []map[string]string
}

func (g *generator) writeCommit(index int) {
	time := [...]int{Monotonic: 10 * index, Constant: 0, Skewed: g.random.IntN(1000)}[g.options.Clock]
	fmt.Fprintf(&g.stream, "commit refs/commits/%d\nmark :%d\ncommitter C <c@example.com> %d +0000\n", index, index+1, StartTime+time)
	g.writeData(fmt.Sprint("Commit ", index))
	files := map[string]string{"README": "text"}
	if index > 0 {
		parent := max(0, index-1-g.random.IntN(2)*g.random.IntN(6))
		fmt.Fprintf(&g.stream, "from :%d\n", parent+1)
		files = maps.Clone(g.snapshots[parent])
		if other := max(0, index-1-g.random.IntN(8)); other != parent && g.random.IntN(3) == 0 {
			fmt.Fprintf(&g.stream, "merge :%d\n", other+1)
			maps.Copy(files, g.snapshots[other])
		}
	}
	for range 1 + g.random.IntN(4) + 20*max(0, 1-index) {
		g.changeFile(files)
	}
	g.snapshots = append(g.snapshots, files)
	fmt.Fprintf(&g.stream, "deleteall\nM 160000 %s module\n", strings.Repeat("12", g.options.Format.Size()))
	for _, path := range slices.Sorted(maps.Keys(files)) {
		fmt.Fprintf(&g.stream, "M 644 inline %s\n", path)
		g.writeData(files[path])
	}
}

func (g *generator) changeFile(files map[string]string) {
	directories := []string{"", "a/", "a/b/", "a/b/c/", "d/", "d/e/"}
	path := fmt.Sprint(directories[g.random.IntN(len(directories))], "file", g.random.IntN(5))
	switch choice := g.random.IntN(30); {
	case choice == 0:
		delete(files, path)
	case choice == 1 && len(g.snapshots) > 0: // Revert.
		files[path] = g.snapshots[g.random.IntN(len(g.snapshots))][path]
	case choice == 2: // Copy a directory to another depth.
		for oldPath, content := range maps.Clone(files) {
			if rest, found := strings.CutPrefix(oldPath, "a/b/"); found {
				files["copy/"+rest] = content
			}
		}
	case files[path] == "":
		files[path] = g.generateText(5 + g.random.IntN(100))
	default:
		files[path] += g.generateText(2)
	}
}

func (g *generator) generateText(lineCount int) string {
	var text strings.Builder
	for range lineCount {
		fmt.Fprintf(&text, "value %016x\n", g.random.Uint64())
	}
	return text.String()
}

func (g *generator) writeRefs() {
	count := g.options.CommitCount
	fmt.Fprintf(&g.stream, "reset refs/heads/main\nfrom :%d\n", count)
	for index := range 4 {
		fmt.Fprintf(&g.stream, "reset refs/heads/branch%d\nfrom :%d\n", index, 1+g.random.IntN(count))
		fmt.Fprintf(&g.stream, "tag v%d\nfrom :%d\ntagger T <t@example.com> %d +0000\n", index, 1+g.random.IntN(count), StartTime)
		g.writeData("Release")
	}
}

func (g *generator) writeData(data string) {
	fmt.Fprintf(&g.stream, "data %d\n%s\n", len(data), data)
}
