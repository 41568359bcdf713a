package layouts

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestBloblessCloneFromTheStoreGetsTaggedBlobs(t *testing.T) {
	t.Parallel()
	s := startSchedule(t, 0)
	s.history.addSmallFiles("refs/heads/main", 1000)
	s.history.Run(t, "", "tag", "lightweight", "main:small/0/0")
	s.history.Run(t, "", "tag", "--message=tag", "annotated", "main:small/0/1")
	s.pushRefs()
	s.collectGarbage()
	for _, depth := range []string{"", "--depth=1"} {
		for range 3 {
			s.cloneWithOptions("--filter=blob:none", "-c fetch.uriProtocols=http --no-single-branch "+depth)
		}
	}
}

// With 1 MiB of other objects, the entries of the snapshot are within its share of the live bytes, and its index exceeds that.
func TestQuietRepositorySettlesNearTheSizeLimitOfItsSnapshot(t *testing.T) {
	for _, otherByteCount := range []int{0, 1 << 20, 4 << 20} {
		t.Run(fmt.Sprint(otherByteCount), func(t *testing.T) {
			t.Parallel()
			s, content := startSchedule(t, 0), make([]byte, otherByteCount)
			s.segmentObjectCount = 6000
			_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
			s.history.addSmallFiles("refs/heads/main", snapshotFileCount)
			s.history.importStream(s.history.formatCommitHeader("refs/heads/other") + formatFile("644", "file", string(content)))
			s.disableCompaction()
			s.pushRefs()
			s.requireSettled()
		})
	}
}

func TestReadsOmitALostSegmentWhoseObjectsHaveCopies(t *testing.T) {
	t.Parallel()
	s := startSchedule(t, 0)
	s.segmentObjectCount = 1 << 20
	s.history.addCommits("main", "", 100)
	s.pushRefs()
	s.collectGarbage()
	s.cloneWithOptions("", "")
	for _, client := range []gittest.Git{s.clients[0].actual, s.clients[0].expected} { // The server lacks this have.
		client.Run(t, "commit refs/heads/local\ncommitter C <c@example.com> 1800000000 +0000\ndata 0\n", "fast-import", "--quiet")
	}
	s.history.addCommits("main", "main", 1)
	s.pushRefs()
	writer, lostKey := s.instances[1].Load(), s.readState().Packs[0].Key
	copies := strings.NewReader(s.history.Run(t, "", "pack-objects", "--all", "--stdout"))
	_, err := writer.Ingester.Push(t.Context(), writer.Repositories.Open(s.name), ingest.Request{Format: s.history.Format, Pack: copies})
	require.NoError(t, err)
	s.stopBackgroundJobs()
	require.NoError(t, s.store.Delete(t.Context(), lostKey))

	s.runInPair(s.clients[0], "fetch origin main:fetched")
	s.cloneWithOptions("", "")
	s.compareAPIReads()
}
