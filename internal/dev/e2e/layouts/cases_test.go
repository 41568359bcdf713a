package layouts

import (
	"fmt"
	"math/rand/v2"
	"testing"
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
