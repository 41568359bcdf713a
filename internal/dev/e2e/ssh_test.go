package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sshFixture is a directory with a host key, a certificate authority and an authorized_keys file.
type sshFixture struct {
	files *Workspace
}

func newSSHFixture(t *testing.T) *sshFixture {
	SkipUnlessInstalled(t, "ssh", "ssh-keygen")
	fixture := &sshFixture{files: NewWorkspace(t)}
	fixture.files.WriteFile("known_hosts", "packlog "+fixture.generateKey("host"))
	fixture.files.WriteFile("authorized_keys", "")
	fixture.generateKey("authority")
	return fixture
}

func (f *sshFixture) getPath(name string) string { return filepath.Join(f.files.Directory, name) }

// generateKey returns the public key, whose comment is name.
func (f *sshFixture) generateKey(name string) string {
	f.files.Run("", "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", name, "-f", name)
	return f.files.ReadFile(name + ".pub")
}

func (f *sshFixture) issueCertificate(name, authority string, flags ...string) {
	f.generateKey(name)
	f.files.Run("", "ssh-keygen", slices.Concat([]string{"-q", "-s", authority, "-I", name, "-n", "git"}, flags, []string{name + ".pub"})...)
}

func (f *sshFixture) startServer(t *testing.T, cluster *Cluster, flags ...string) *Server {
	return cluster.StartServer(t, append(flags, "--ssh-listen", "127.0.0.1:0", "--ssh-host-key", f.getPath("host"),
		"--ssh-certificate-authorities", f.getPath("authority.pub"), "--ssh-authorized-keys", f.getPath("authorized_keys"))...)
}

func (f *sshFixture) formatCommand(key string) string {
	return fmt.Sprintf("ssh -F /dev/null -i %s -o IdentitiesOnly=yes -o BatchMode=yes -o HostKeyAlias=packlog -o UserKnownHostsFile=%s",
		f.getPath(key), f.getPath("known_hosts"))
}

// useKey returns a view of workspace whose git authenticates with key.
func (f *sshFixture) useKey(workspace *Workspace, key string) *Workspace {
	return workspace.WithEnv("GIT_SSH_COMMAND=" + f.formatCommand(key))
}

func formatSSHRemote(server *Server, repository string) string {
	return "ssh://git@" + server.SSHAddress + "/" + repository + ".git"
}

func TestSSHPushAndFetchAcrossInstances(t *testing.T) {
	t.Parallel()
	cluster, fixture, name := GetSharedCluster(t), newSSHFixture(t), NewRepositoryName()
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("alice"))
	first, second := fixture.startServer(t, cluster), fixture.startServer(t, cluster)
	source := fixture.useKey(InitRepository(t), "alice")
	requireFailure(t, source.TryGit("ls-remote", formatSSHRemote(first, name)), "does not exist")
	source.CommitFile("large", generateRandomBytes(3<<20))
	requireFailure(t, source.TryGit("push", formatSSHRemote(first, name), ":"), "No refs in common")

	for _, version := range []string{"0", "1", "2"} {
		setting := "protocol.version=" + version
		source.CommitFile("file", "before "+version)
		source.RunGit("-c", setting, "push", formatSSHRemote(first, name), "main", "main:temporary")
		clone := fixture.useKey(NewWorkspace(t), "alice")
		clone.RunGit("clone", "-c", setting, "--depth", "1", formatSSHRemote(second, name), ".")
		commit := source.CommitFile("file", "after "+version)
		source.RunGit("-c", setting, "push", formatSSHRemote(first, name), "main")
		source.RunGit("-c", setting, "push", formatSSHRemote(first, name), ":temporary")
		trace := clone.WithEnv("GIT_TRACE_PACKET=1").TryGit("pull", "--unshallow")
		require.Zero(t, trace.ExitCode, trace.Stderr)
		assert.Equal(t, version != "0", strings.Contains(trace.Stderr, "< version "+version))
		assert.Equal(t, commit, clone.RunGit("rev-parse", "HEAD"))
		clone.RunGit("fsck", "--full")
	}
	assert.Equal(t, source.ListRefs("."), source.ListRefs(cluster.GetRemote(name)))
	assert.Contains(t, first.WaitForLogLine(`"operation":"push"`), `"actor":"alice"`)
	first.StartDraining()
	assert.Zero(t, first.Wait())
}

func TestSSHPushCreatesSHA256Repository(t *testing.T) {
	t.Parallel()
	fixture := newSSHFixture(t)
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("alice"))
	remote := formatSSHRemote(fixture.startServer(t, GetSharedCluster(t)), NewRepositoryName())
	source := fixture.useKey(InitRepository(t, "--object-format=sha256"), "alice")
	source.CommitFile("file", "content")

	source.RunGit("push", remote, "main")

	assert.Equal(t, source.ListRefs("."), source.ListRefs(remote))
}

func TestSSHAuthorizedKeyOptionsAndRemoval(t *testing.T) {
	t.Parallel()
	cluster, fixture := GetSharedCluster(t), newSSHFixture(t)
	name, workspace := pushNewRepository(t, cluster)
	server := fixture.startServer(t, cluster)
	remote := formatSSHRemote(server, name)
	fixture.files.WriteFile("authorized_keys", `restrict,scope="read",repositories="other/*,`+name+`" `+fixture.generateKey("reader"))
	reader := fixture.useKey(workspace, "reader")

	assert.Len(t, reader.ListRefs(remote), 1)
	requireFailure(t, reader.TryGit("push", remote, "main:copy"), "requires scope write")
	requireFailure(t, reader.TryGit("ls-remote", formatSSHRemote(server, name+"2")), "limited to the repositories")
	requireFailure(t, reader.TryGit("ls-remote", formatSSHRemote(server, "other/../"+name)), "invalid repository name")
	for _, command := range []string{"", "ls", "git-upload-archive " + name} {
		requireFailure(t, reader.TryRun("", "sh", "-c", fixture.formatCommand("reader")+" -T ssh://git@"+server.SSHAddress+" "+command), "no shell")
	}

	fixture.files.WriteFile("authorized_keys", "")
	requireFailure(t, reader.TryGit("ls-remote", remote), "Permission denied")
}

func TestSSHCertificates(t *testing.T) {
	t.Parallel()
	cluster, fixture := GetSharedCluster(t), newSSHFixture(t)
	name, workspace := pushNewRepository(t, cluster)
	server := fixture.startServer(t, cluster)
	remote := formatSSHRemote(server, name)
	access := []string{"-O", "extension:scope@packlog=write", "-O", "extension:repositories@packlog=" + name}

	fixture.issueCertificate("agent-7", "authority", append(access, "-V", "+1h", "-O", "extension:refs@packlog=refs/heads/agent-7/*")...)
	agent := fixture.useKey(workspace, "agent-7")
	agent.CommitFile("file", "content")
	agent.RunGit("push", remote, "main:agent-7/task")
	requireFailure(t, agent.TryGit("push", remote, "main"), "may update only")
	requireFailure(t, agent.TryGit("push", formatSSHRemote(server, NewRepositoryName()), "main"), "limited to the repositories")

	fixture.generateKey("unknown-authority")
	fixture.issueCertificate("wrong-authority", "unknown-authority", access...)
	fixture.issueCertificate("login-only", "authority")
	fixture.issueCertificate("expired", "authority", append(access, "-V", "-2h:-1h")...)
	fixture.issueCertificate("misspelled", "authority", append(access, "-O", "extension:ref@packlog=refs/heads/a")...)
	fixture.issueCertificate("forced-command", "authority", append(access, "-O", "force-command=true")...)
	fixture.issueCertificate("other-source", "authority", append(access, "-O", "source-address=192.0.2.0/24")...)
	for _, key := range []string{"wrong-authority", "login-only", "expired", "misspelled", "forced-command", "other-source", "authority"} {
		assert.Contains(t, fixture.useKey(workspace, key).TryGit("ls-remote", remote).Stderr, "Permission denied", key)
	}
}
