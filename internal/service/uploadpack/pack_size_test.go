package uploadpack_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// sizeFixture holds one history in git and in a repository.
type sizeFixture struct {
	t      *testing.T
	git    gittest.Git
	store  objstore.Store
	repo   *repository.Repository
	random *rand.Rand
	// commitCount gives each commit its own time.
	commitCount int
}

func newSizeFixture(t *testing.T) *sizeFixture {
	t.Parallel()
	store := objstore.NewMemory()
	return &sizeFixture{t: t, git: gittest.InitGit(t, object.SHA1), store: store, repo: repotest.OpenRepository(t, store), random: rand.New(rand.NewPCG(1, 1))}
}

func (f *sizeFixture) generateText(lineCount int) string {
	var text strings.Builder
	for range lineCount {
		fmt.Fprintf(&text, "key: %x\n", f.random.Uint64())
	}
	return text.String()
}

func formatFile(path, content string) string {
	return fmt.Sprintf("M 644 inline %s\ndata %d\n%s\n", path, len(content), content)
}

// addCommits adds one commit for each of changes, which are commands of git fast-import, and returns the last one. The first has parents.
func (f *sizeFixture) addCommits(parents []object.ID, changes ...string) object.ID {
	var stream strings.Builder
	for _, change := range changes {
		f.commitCount++
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> %d +0000\ndata 0\n", f.commitCount)
		for index, parent := range parents {
			fmt.Fprintln(&stream, []string{"from", "merge"}[min(index, 1)], parent)
		}
		stream.WriteString(change)
		parents = nil
	}
	f.git.Run(f.t, stream.String(), "fast-import", "--quiet", "--force", "--depth=0")
	return f.git.ResolveRevision(f.t, "main")
}

func (f *sizeFixture) pushCommit(ref string, id object.ID) object.ID {
	repotest.CreateRefs(f.t, f.repo, f.git, map[string]object.ID{ref: id})
	return id
}

// requireSmallFetch fetches tip on a cold instance, into a client that has the commit have unless that is zero.
// The client must then have all of tip, from at most 1.2 times the bytes that git sends.
func (f *sizeFixture) requireSmallFetch(tip, have object.ID, isShallow bool) {
	client, arguments, flags := gittest.InitGit(f.t, object.SHA1), fmt.Sprintf("want %s\nthin-pack\nofs-delta\n", tip), []string{"rev-list", "--objects"}
	if isShallow {
		arguments, flags = arguments+"deepen 1\n", append(flags, "--no-walk")
	}
	if !have.IsZero() {
		client.Run(f.t, f.git.Run(f.t, f.git.Run(f.t, "", append(flags, have.String())...), "pack-objects", "--stdout", "--window=0"), "index-pack", "--stdin")
		if arguments += fmt.Sprintf("have %s\n", have); isShallow {
			arguments += fmt.Sprintf("shallow %s\n", have)
		}
	}
	body := encodeFetch(object.SHA1, arguments+"done\n")
	actual, err := sendRequest(f.t, newService(uploadpack.Options{}), repotest.OpenRepository(f.t, f.store), requestV2, body)
	require.NoError(f.t, err)
	client.Run(f.t, string(actual.pack), "index-pack", "--stdin", "--fix-thin")
	assert.NotContains(f.t, client.Run(f.t, f.git.Run(f.t, "", append(flags, "--no-object-names", tip.String())...), "cat-file", "--batch-check"), "missing")
	reference := f.git
	reference.Env = []string{"GIT_PROTOCOL=version=2"}
	reference.Run(f.t, "", "repack", "-adf", "--no-write-bitmap-index")
	expected := decodeResponse(f.t, []byte(reference.Run(f.t, body, "upload-pack", "--stateless-rpc", ".")))
	assert.LessOrEqual(f.t, len(actual.pack), len(expected.pack)*6/5+100)
}

func TestFetchOmitsHistoryWithoutGenerationsBelowASegment(t *testing.T) {
	f := newSizeFixture(t)
	generateEdits := func(count int) (changes []string) {
		for range count {
			changes = append(changes, formatFile("file", f.generateText(1)))
		}
		return changes
	}
	forkPoint := f.pushCommit("refs/heads/inherited", f.addCommits(nil, generateEdits(150)...))
	inheritedKey := f.repo.Log.NewCursor().State.Packs[0].Key
	have := f.pushCommit("refs/heads/main", f.addCommits([]object.ID{forkPoint}, generateEdits(300)...))
	repotest.OptimizePacksExcept(t, f.repo, have, func(pack *repostate.Pack) bool { return pack.Key == inheritedKey })
	topic := f.addCommits([]object.ID{forkPoint}, formatFile("plan", "plan"))

	f.requireSmallFetch(f.pushCommit("refs/heads/merged", f.addCommits([]object.ID{have, topic}, formatFile("plan", "plan"))), have, false)
}

func TestFetchFromALaterSegmentSendsEditsAsDeltas(t *testing.T) {
	f := newSizeFixture(t)
	var additions, edits string
	for index := range 30 {
		text := f.generateText(3000)
		if index%3 > 0 { // The incompressible files alone exceed the limit of a fetch.
			content := make([]byte, len(text))
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content)
			text = string(content)
		}
		additions, edits = additions+formatFile(fmt.Sprint(index), text), edits+formatFile(fmt.Sprint(index), text+"edit\n")
	}
	have := f.pushCommit("refs/heads/main", f.addCommits(nil, additions))
	repotest.CompactPacks(t, f.repo, have)
	tip := f.pushCommit("refs/heads/edited", f.addCommits([]object.ID{have}, edits))
	repotest.OptimizePacksExcept(t, f.repo, tip, odb.IsOptimized)

	f.requireSmallFetch(tip, have, false)
}

func TestShallowFetchOmitsCopiesOfUnchangedFiles(t *testing.T) {
	f := newSizeFixture(t)
	additions := formatFile("templates/large", f.generateText(5000))
	for index := range 30 {
		additions += formatFile(fmt.Sprint("templates/service/", index), f.generateText(200))
	}
	have := f.pushCommit("refs/heads/main", f.addCommits(nil, formatFile("README", "1"), additions))

	for index, change := range []string{"C templates/service services/billing\n", "C templates/large README\n"} {
		f.requireSmallFetch(f.pushCommit(fmt.Sprint("refs/heads/copy-", index), f.addCommits([]object.ID{have}, change)), have, true)
	}
}

func TestSnapshotDoesNotEnlargeAShallowCloneOfSimilarFiles(t *testing.T) {
	for _, editsEveryFile := range []bool{false, true} {
		t.Run(fmt.Sprint("editsEveryFile=", editsEveryFile), func(t *testing.T) {
			f := newSizeFixture(t)
			template, changes := f.generateText(1000), []string{formatFile("README", "1"), ""}
			for index := range 100 {
				text := template + f.generateText(20)
				if changes[0] += formatFile(fmt.Sprint(index, "/values"), text); editsEveryFile || index == 0 {
					changes[1] += formatFile(fmt.Sprint(index, "/values"), text[100:])
				}
			}
			tip := f.pushCommit("refs/heads/main", f.addCommits(nil, changes...))
			repotest.CompactPacks(t, f.repo, tip)
			storeSnapshot(t, f.store, f.repo)

			f.requireSmallFetch(tip, object.ID{}, true)
		})
	}
}

func TestExcludingATagOfATreeSelectsTheWholeHistory(t *testing.T) {
	f := newSizeFixture(t)
	tip := f.pushCommit("refs/heads/main", f.addCommits(nil, formatFile("file", "1"), formatFile("file", "2")))
	f.pushCommit("refs/tags/tree", f.git.ResolveRevision(t, "main^{tree}"))
	for arguments, expectedCount := range map[string]int{"": 6, fmt.Sprintf("shallow %s\nhave %[1]s\n", tip): 3} {
		answer, err := sendRequest(t, newService(uploadpack.Options{}), f.repo, requestV2, encodeFetch(object.SHA1, fmt.Sprintf("want %s\n%sdeepen-not tree\ndone\n", tip, arguments)))
		require.NoError(t, err)
		assert.Equal(t, expectedCount, answer.countObjects(t))
		assert.Equal(t, arguments != "", slices.Contains(answer.lines, "unshallow "+tip.String()))
	}
}
