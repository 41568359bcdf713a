package e2e

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// addOffsets returns each sum of a threshold and an offset.
func addOffsets(thresholds []int, offsets ...int) (values []int) {
	for _, threshold := range thresholds {
		for _, offset := range offsets {
			values = append(values, threshold+offset)
		}
	}
	return values
}

// pushRepackAndFetch runs a subtest for each of values. push must
// create refs/tags/first in source and in remote, with a file named "0" in its tree.
func pushRepackAndFetch(t *testing.T, values []int, push func(t *testing.T, source *Workspace, remote string, value int)) {
	SkipUnlessLong(t)
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 3})
	for _, value := range values {
		t.Run(strconv.Itoa(value), func(t *testing.T) {
			name, source := NewRepositoryName(), InitRepository(t, "--bare")
			push(t, source, cluster.GetInstanceRemote(0, name), value)
			content := source.TryGit("cat-file", "blob", "first:0").Stdout
			importCommits(source, formatImportedCommit("refs/heads/main", "")+"from refs/tags/first\n"+formatImportedFile(0, content+"appended"))
			source.RunGit("push", cluster.GetInstanceRemote(0, name), "main")

			requireFetchOfBothVersions(t, source, cluster.GetInstanceRemote(1, name))
			cluster.NewWorkspace(t).RunPacklog("gc", name)
			requireFetchOfBothVersions(t, source, cluster.GetInstanceRemote(2, name))
			cluster.NewWorkspace(t).RunPacklog("verify", name)
		})
	}
}

// requireFetchOfBothVersions fetches the tag whole, and then the branch as a thin pack. Git hashes each object and checks connectivity.
func requireFetchOfBothVersions(t *testing.T, source *Workspace, remote string) {
	t.Helper()
	client := InitRepository(t, "--bare")
	for _, ref := range []string{"refs/tags/first", "refs/heads/main"} {
		client.RunGit("-c", "fetch.unpackLimit=1", "fetch", "--quiet", "--no-tags", remote, ref+":"+ref)
	}
	require.Equal(t, source.RunGit("show-ref"), client.RunGit("show-ref"))
}

func formatImportedCommit(ref, message string) string {
	return fmt.Sprintf("commit %s\ncommitter Test <test@example.com> 1000 +0000\ndata %d\n%s\n", ref, len(message), message)
}

func formatImportedFile(index int, content string) string {
	return fmt.Sprintf("M 644 inline %d\ndata %d\n%s\n", index, len(content), content)
}

func importCommits(workspace *Workspace, stream string) {
	workspace.Run(stream, "git", "-c", "fastimport.unpackLimit=0", "-c", "core.compression=0", "fast-import", "--quiet", "--force", "--depth=4095")
}

// Spooling, admission, caching, uploading or repacking changes its method at each of these sizes.
// Some apply to the stored pack, which is below the threshold only at the first offset.
func TestPackAtEachSizeThresholdIsPushedRepackedAndFetched(t *testing.T) {
	thresholds := []int{16 << 10, 32 << 10, 64 << 10, 128 << 10, 256 << 10, 1 << 20, 4 << 20, 16 << 20}
	pushRepackAndFetch(t, addOffsets(thresholds, -4096, 0, 1), func(t *testing.T, source *Workspace, remote string, packSize int) {
		source.RunGit("config", "core.compression", "0")
		content := make([]byte, packSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		buildPack := func(fileSize, messageSize int) string {
			importCommits(source, formatImportedCommit("refs/tags/first", strings.Repeat("m", messageSize))+formatImportedFile(0, string(content[:fileSize])))
			return source.TryRun("first\n", "git", "pack-objects", "--revs", "--stdout").Stdout
		}
		// The overhead of deflate grows in steps with the file, so the message supplies the last bytes.
		fileSize := packSize - (len(buildPack(packSize, 0)) - packSize) - 100
		data := buildPack(fileSize, packSize-len(buildPack(fileSize, 0)))
		require.Equal(t, packSize, len(data)) //nolint:testifylint // Len would print the pack.
		command := formatCreateCommand("refs/tags/first", source.RunGit("rev-parse", "first"))
		require.Contains(t, sendHTTPRequest(t, "POST", remote+"/git-receive-pack", "", command+data, "Content-Type", pushRequestType).body, "ok refs/tags/first")
	})
}

// A push has two more objects than files. Some thresholds count objects, and others blobs or tree entries.
func TestPackAtEachObjectCountThresholdIsPushedRepackedAndFetched(t *testing.T) {
	fileCounts := append(addOffsets([]int{256, 512, 1024, 2000, 2048, 4096}, -2, 1), 8192+1, 16384+1, 20_000+1)
	pushRepackAndFetch(t, fileCounts, func(_ *testing.T, source *Workspace, remote string, fileCount int) {
		for version, parent := range []string{"", "from refs/tags/first^0\n"} {
			var stream strings.Builder
			stream.WriteString(formatImportedCommit("refs/tags/first", "") + parent)
			for index := range fileCount {
				stream.WriteString(formatImportedFile(index, fmt.Sprint(strings.Repeat(fmt.Sprintln("file", index), 16), version)))
			}
			importCommits(source, stream.String())
			source.RunGit("push", "--force", remote, "first")
		}
	})
}

// Each commit extends one file, whose versions form a single chain of deltas.
func TestHistoryAtEachLengthThresholdIsPushedRepackedAndFetched(t *testing.T) {
	pushRepackAndFetch(t, addOffsets([]int{128, 512, 1000, 1024}, -1, 2), func(_ *testing.T, source *Workspace, remote string, commitCount int) {
		var stream, content strings.Builder
		content.WriteString(strings.Repeat("initial line\n", 16))
		for index := range commitCount {
			fmt.Fprintln(&content, "line", index)
			stream.WriteString(formatImportedCommit("refs/tags/first", "") + formatImportedFile(0, content.String()))
		}
		importCommits(source, stream.String())
		source.RunGit("-c", "pack.depth=4095", "push", remote, "first")
	})
}
