package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSSHPushDoesNotUndoARollbackAfterItsAdvertisement(t *testing.T) {
	t.Parallel()
	cluster, fixture, name := GetSharedCluster(t), newSSHFixture(t), NewRepositoryName()
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("alice"))
	remote, source := formatSSHRemote(fixture.startServer(t, cluster), name), fixture.useKey(InitRepository(t), "alice")
	expectedID := source.CommitFile("file", "good")
	source.RunGit("push", remote, "main")
	source.CommitFile("file", "bad")
	// The hook runs between the advertisement and the commands.
	source.WriteFile("hook", fmt.Sprintf("#!/bin/sh\ngit push --no-verify %[1]s main && git push --no-verify %[1]s +%[2]s:refs/heads/main\n", remote, expectedID))
	source.Run("", "install", "-D", "hook", ".git/hooks/pre-push") // A file that this process wrote could give ETXTBSY.

	requireFailure(t, source.TryGit("push", remote, "main"), "ref was updated during the push")
	assert.Equal(t, expectedID, source.ListRefs(remote)["refs/heads/main"])
}
