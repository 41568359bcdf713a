package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestShallowCloneSendsOnlyNewObjectsAfterTheDefaultBranchHasMoved(t *testing.T) {
	t.Parallel()
	remote, source := GetSharedCluster(t).GetRemote(NewRepositoryName()), InitRepository(t)
	for index := range 20 {
		source.CommitFile(fmt.Sprint("file-", index), fmt.Sprint(index))
	}
	source.RunGit("push", remote, "main")
	pushFromClone := func(clone *Workspace, branch string) string {
		clone.CommitFile(branch, branch)
		result := clone.TryGit("push", "--progress", remote, "HEAD:refs/heads/"+branch)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stderr
	}
	first, second, third := CloneRepository(t, remote, "--depth=1"), CloneRepository(t, remote, "--depth=1"), CloneRepository(t, remote, "--depth=1")
	for index := range 3 {
		source.CommitFile("file-0", fmt.Sprint("version ", index))
		source.RunGit("push", remote, "main")
	}
	assert.Contains(t, pushFromClone(first, "first"), "Total 3 ")

	source.RunGit("push", "--force", remote, "main~1:refs/heads/main")
	assert.Contains(t, pushFromClone(second, "second"), "Total 3 ", "the rewind keeps the base")

	source.RunGit("push", "--force", remote, "main~10:refs/heads/main")
	assert.Regexp(t, `Total 2\d `, pushFromClone(third, "third"), "this one discards it")
	CloneRepository(t, remote, "--mirror")
}

func TestLimitedTokenSendsOnlyNewObjectsFromAReleaseBranch(t *testing.T) {
	agent := newLimitedAgent(t, "--ref", "backport/*")
	agent.CommitFile("version", "2026.10")
	agent.RunGit("push", agent.ownerRemote, "HEAD:refs/heads/release/2026.10")
	arguments := []string{"push", agent.ownerRemote}
	for index := range 100 {
		arguments = append(arguments, fmt.Sprint("HEAD~1:refs/heads/agent/", index))
	}
	agent.RunGit(arguments...)
	clone := CloneRepository(t, agent.remote, "--depth=1", "--branch=release/2026.10")
	clone.CommitFile("fix", "fix")
	assert.Contains(t, clone.TryGit("push", "--progress", "origin", "HEAD:refs/heads/backport/fix").Stderr, "Total 3 ")
}

func TestNegotiationFindsTheUnadvertisedBaseOfAShallowClone(t *testing.T) {
	agent := newLimitedAgent(t, "--ref", "agent/*")
	agent.CommitFile("base", "base")
	agent.RunGit("push", agent.ownerRemote, "HEAD:refs/heads/topic")
	cloneTopic := func(options ...string) *Workspace {
		return CloneRepository(t, agent.remote, append(options, "--depth=1", "--branch=topic")...)
	}
	withHelper, withURLToken, withoutNegotiation := cloneTopic("--config=push.negotiate=true"), cloneTopic("--config=push.negotiate=true"), cloneTopic()
	// The newest git negotiates in a subprocess that does not get the credentials of the URL, so a helper must supply them.
	withHelper.RunGit("config", "credential.helper", "store --file="+filepath.Join(withHelper.Directory, ".git", "credentials"))
	withHelper.WriteFile(".git/credentials", agent.remote+"\n")
	agent.CommitFile("later", "later")
	agent.RunGit("push", agent.ownerRemote, "HEAD:refs/heads/topic")
	pushFromClone := func(clone *Workspace, branch string) string {
		clone.CommitFile(branch, branch)
		result := clone.TryGit("push", "--progress", "origin", "HEAD:refs/heads/agent/"+branch)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stderr
	}

	assert.Contains(t, pushFromClone(withHelper, "helper"), "Total 3 ")
	assert.NotContains(t, pushFromClone(withoutNegotiation, "control"), "Total 3 ", "the advertisement must lack the base")
	assert.Regexp(t, "Total 3 |push negotiation failed", pushFromClone(withURLToken, "url"))
}
