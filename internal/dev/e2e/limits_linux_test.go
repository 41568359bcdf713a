package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

// capResources makes the kernel end server if it maps 512 MiB or uses 10 s of CPU time.
func capResources(t *testing.T, server *Server) {
	if os.Getenv(RaceVariable) != "" {
		return // The race detector's shadow memory exceeds the cap.
	}
	require.NoError(t, unix.Prlimit(server.GetPID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: 512 << 20, Max: 512 << 20}, nil))
	require.NoError(t, unix.Prlimit(server.GetPID(), unix.RLIMIT_CPU, &unix.Rlimit{Cur: 10, Max: 10}, nil))
}

// buildDeltaPack returns a pack of under 1 MB whose deltas each expand to resultSize bytes.
func buildDeltaPack(deltaCount int, resultSize uint64) []byte {
	builder, _ := addExpandingDeltas(deltaCount, resultSize)
	return builder.BuildPack()
}

// buildDeltaChainPack returns a small pack whose last delta has a base of baseSize bytes.
func buildDeltaChainPack(baseSize uint64) []byte {
	builder, base := addExpandingDeltas(1, baseSize)
	builder.AddOffsetDelta(base, append(binary.AppendUvarint(nil, baseSize), 1, 1, 'x'))
	return builder.BuildPack()
}

func addExpandingDeltas(deltaCount int, resultSize uint64) (builder packtest.Builder, lastOffset int64) {
	const baseSize, copyWholeBase = 64 << 10, 0x80
	base := builder.AddObject(object.TypeBlob, make([]byte, baseSize))
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, baseSize), resultSize)
	delta = append(delta, bytes.Repeat([]byte{copyWholeBase}, int(resultSize/baseSize))...)
	for range deltaCount {
		lastOffset = builder.AddOffsetDelta(base, delta)
	}
	return builder, lastOffset
}

func TestDefaultLimitsRefuseExpandingPacksWithinResourceCaps(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	server := cluster.StartServer(t)
	capResources(t, server)
	formatEntry := func(objectType object.Type, size int64) []byte {
		return pack.Deflate(pack.AppendEntryHeader(pack.AppendHeader(nil, 1), pack.EntryHeader{Type: objectType, Size: size}), make([]byte, 1<<20))
	}

	for _, test := range []struct {
		pack     []byte
		expected string
	}{
		{pack.AppendHeader(nil, 4_000_000_000), "object count exceeds the limit"},
		{formatEntry(object.TypeBlob, 1<<40), "object size exceeds the limit"},
		{formatEntry(object.TypeTree, 900<<20), "commit, tree or tag size exceeds the limit"},
		{buildDeltaPack(1, 64<<30), "object size exceeds the limit"},
		{buildDeltaPack(1000, 1<<30), "total inflated size exceeds the limit"},
		{buildDeltaChainPack(600 << 20), "delta base size exceeds the limit"},
		// These declare sizes within the limits, which the data does not reach.
		{pack.AppendHeader(nil, 9_000_000), "corrupt pack"},
		{formatEntry(object.TypeBlob, 900<<20), "corrupt pack"},
	} {
		response := sendHTTPRequest(t, "POST", server.URL+"/"+name+"/git-receive-pack", cluster.Token,
			formatCreateCommand("refs/heads/new", strings.Repeat("1", 40))+string(test.pack), "Content-Type", pushRequestType)
		assert.Contains(t, response.body, test.expected)
	}
	assert.Equal(t, workspace.ListRefs("."), workspace.ListRefs(FormatRemote(server.URL, cluster.Token, name)))
}

func TestGitShowsWhichConfiguredLimitAPushExceeds(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	expectedRefs := workspace.ListRefs(".")
	server := cluster.StartServer(t, "--max-push-size", "1MiB", "--max-object-size", "8MiB", "--max-object-count", "20",
		"--max-command-count", "10", "--max-ref-name-length", "100", "--max-push-options-size", "100")
	capResources(t, server)
	remote := FormatRemote(server.URL, cluster.Token, name)
	pushBranches := func(branches ...string) Result {
		return workspace.TryGit(append([]string{"push", remote}, branches...)...)
	}
	pushFile := func(content string) Result {
		workspace.RunGit("checkout", "--quiet", "--detach", "main")
		return pushBranches(workspace.CommitFile("file", content) + ":refs/heads/new")
	}

	branches := workspace.CreateBranches("branch-", 11)
	requireFailure(t, pushBranches(branches...), "command count exceeds the limit of 10")
	requireFailure(t, pushBranches(branches[:10]...), "object count exceeds the limit of 20")
	requireFailure(t, pushBranches("main:"+strings.Repeat("n", 100)), "ref name length exceeds the limit of 100")
	requireFailure(t, pushBranches("main:new", "--push-option", strings.Repeat("o", 100)), "push options exceeds the limit of 100")
	requireFailure(t, pushFile(generateRandomBytes(7<<20)), fmt.Sprint("pack size exceeds the limit of ", 1<<20))
	requireFailure(t, pushFile(strings.Repeat("x", 9<<20)), fmt.Sprint("object size exceeds the limit of ", 8<<20))
	assert.Equal(t, expectedRefs, workspace.ListRefs(remote))
}
