package layouts

import (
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
