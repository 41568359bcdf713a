package recovery_test

import (
	"testing"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestMiddleNameIsNoRedirectToAnIncompleteRepository(t *testing.T) {
	const last reponame.Name = "acme/last"
	runWithFixture(t, "in place", func(_ *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		uploadKey := f.pushBranch(web, "topic")
		f.renameRepository(web, temporary, site, last)
		f.deleteKeys(uploadKey, keys.GetSlotKey(temporary, 4))

		f.discardMissingLogs()

		f.requireSuccessor(web, temporary)
		f.requireBranches(temporary, "main")
	})
}
