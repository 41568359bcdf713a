package recovery_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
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

func TestRepositoryThatWasRenamedBackWithoutAnUploadKeepsAName(t *testing.T) {
	const last reponame.Name = "acme/last"
	runWithFixture(t, "in place", func(_ *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		uploadKey := f.pushBranch(web, "topic")
		f.renameRepository(web, temporary, site, temporary, last)
		f.deleteKeys(uploadKey, keys.GetSlotKey(site, 2))

		f.discardMissingLogs()

		f.requireBranches(site, "main")
	})
}

// See journal/bugs/recover-loses-repository-renamed-back.md.
func TestFirstNameLeadsToARepositoryThatWasRenamedBackAndForth(t *testing.T) {
	var violation error
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.renameRepository(web, temporary, site, temporary, site)
		f.deleteKeys(keys.GetSlotKey(temporary, 1))

		f.discardMissingLogs()

		successor, err := f.Open(web).FindSuccessor(t.Context(), f.Sync(web))
		if require.NoError(t, err); successor.Repository == nil {
			violation = errors.New("the first name leads to no repository")
		}
		f.requireBranches(site, "main")
	})
	knownbug.ExpectFailure(t, violation, "leads to no repository")
}
