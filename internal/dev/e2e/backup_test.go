package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestReadingCommandsWriteNothing(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, operator := NewRepositoryName(), cluster.NewWorkspace(t)
	operator.RunPacklog("repo", "create", name)
	// A restored log has many slots and no checkpoint.
	for slot := uint64(2); slot <= 40; slot++ {
		frame, err := store.Get(t.Context(), keys.GetSlotKey(reponame.Name(name), slot-1), objstore.Range{})
		require.NoError(t, err)
		predecessor, err := repostate.DecodeRecord(frame, slot-1)
		require.NoError(t, err)
		record := &repostate.SlotRecord{Slot: slot, PredecessorHash: predecessor.GetPosition().Hash}
		require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(reponame.Name(name), slot), record.Encode()))
	}
	require.NoError(t, store.Put(t.Context(), keys.GetLatestKey(reponame.Name(name)), objstore.NewBody([]byte("damaged"))))
	query := objstore.ListQuery{Prefix: keys.LogRoot}
	expected, err := store.List(t.Context(), query)
	require.NoError(t, err)
	for _, command := range []string{"gc --dry-run", "gc --dry-run --grace=0s --retention=0s", "log", "repo show", "repo list"} {
		operator.RunPacklog(append(strings.Fields(command), name)...)
		actual, err := store.List(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, expected, actual, command)
	}
}

// backupLoad pushes, forks and renames, and records what was acknowledged.
type backupLoad struct {
	t        *testing.T
	token    string
	servers  []*Server
	operator *Workspace

	mutex sync.Mutex
	// acknowledged holds the refs of each repository. No ref changes after its creation.
	acknowledged map[string]map[string]string
	branchCount  atomic.Int64
}

func (l *backupLoad) startServers(cluster *Cluster, prefix string) {
	storeURL := "s3://" + devcluster.Bucket + "/" + prefix
	l.servers, l.operator = nil, l.operator.WithEnv("PACKLOG_STORE="+storeURL)
	for range 3 {
		l.servers = append(l.servers, cluster.StartServer(l.t, "--store="+storeURL))
	}
}

func (l *backupLoad) getRemote(serverIndex int64, name string) string {
	return FormatRemote(l.servers[serverIndex%int64(len(l.servers))].URL, l.token, name)
}

// pushBranch pushes a child of the agent's last commit to a new branch. Every eighth is large enough to cause a repack.
func (l *backupLoad) pushBranch(agent *Workspace, name string) {
	number := l.branchCount.Add(1)
	ref, content := fmt.Sprint("refs/heads/agent-", number), make([]byte, 100+number%8/7*300<<10)
	_, _ = rand.Read(content)
	result := agent.TryRun(string(content), "bash", "-ec", `cat > file; git add file; git commit -qm change; git push -q "$0" "HEAD:$1"; git rev-parse HEAD`,
		l.getRemote(number, name), ref)
	if assert.Zero(l.t, result.ExitCode, result.Stderr) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.acknowledged[name][ref] = strings.TrimSpace(result.Stdout)
	}
}

// runLifecycle forks name, renames the fork and collects name.
func (l *backupLoad) runLifecycle(name string) {
	forkName, inherited := NewRepositoryName(), l.copyAcknowledged()[name]
	for _, arguments := range [][]string{{"repo", "fork", name, forkName}, {"repo", "rename", forkName, NewRepositoryName()}, {"gc", name}} {
		result := l.operator.TryPacklog(arguments...)
		assert.Zero(l.t, result.ExitCode, "%v: %s", arguments, result.Stderr)
		l.mutex.Lock()
		l.acknowledged[forkName] = inherited
		l.mutex.Unlock()
	}
}

func (l *backupLoad) copyAcknowledged() map[string]map[string]string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	copied := map[string]map[string]string{}
	for name, refs := range l.acknowledged {
		copied[name] = maps.Clone(refs)
	}
	return copied
}

// runDuring calls action once every client has completed a step, and keeps them running until it returns.
func (l *backupLoad) runDuring(names []string, action func()) {
	const agentCount, minStepCount, maxStepCount = 3, 3, 25
	var steps []func()
	for _, name := range names {
		steps = append(steps, func() { l.runLifecycle(name) })
		for range agentCount {
			agent := CloneRepository(l.t, l.getRemote(0, name))
			steps = append(steps, func() { l.pushBranch(agent, name) })
		}
	}
	var clients, firstSteps sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(l.t.Context())
	defer cancel()
	firstSteps.Add(len(steps))
	for _, step := range steps {
		clients.Go(func() {
			step()
			firstSteps.Done()
			for count := 1; count < minStepCount || count < maxStepCount && ctx.Err() == nil; count++ {
				step()
			}
		})
	}
	firstSteps.Wait()
	action()
}

func newRcloneWorkspace(t *testing.T, cluster *Cluster) *Workspace {
	return cluster.NewWorkspace(t).WithEnv(
		"RCLONE_CONFIG="+os.DevNull, "RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other",
		"RCLONE_CONFIG_STORE_ENDPOINT="+cluster.Env["PACKLOG_S3_ENDPOINT"], "RCLONE_CONFIG_STORE_REGION=us-east-1",
		"RCLONE_CONFIG_STORE_ACCESS_KEY_ID="+devcluster.AccessKey, "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY="+devcluster.SecretKey,
	)
}

func TestRcloneCopyUnderLoadRestoresEveryEarlierPush(t *testing.T) {
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "rclone", "jq")
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{Faults: faultproxy.Faults{Latency: TestLatency}})
	load := &backupLoad{t: t, token: cluster.Token, acknowledged: map[string]map[string]string{}, operator: newRcloneWorkspace(t, cluster)}
	load.startServers(cluster, "live")
	names := []string{NewRepositoryName(), NewRepositoryName()}
	for _, name := range names {
		load.acknowledged[name] = pushInitialCommit(t, load.getRemote(0, name)).ListRefs(".")
	}
	const live, restored = "store:" + devcluster.Bucket + "/live", "store:" + devcluster.Bucket + "/restored"
	var expected map[string]map[string]string
	load.runDuring(names, func() {
		expected = load.copyAcknowledged()
		load.operator.Run("", "rclone", "copy", live, "backup", "--include", "/log/*/*/slots/**")
		load.operator.Run("", "rclone", "copy", live, "backup", "--exclude", "/{log,hints,derived,sweeps,probe}/**")
	})

	revokedToken := cluster.CreateToken(t, "--repository", "*")
	load.operator.RunPacklog("token", "revoke", revokedToken)

	load.operator.Run("", "rclone", "copy", "backup", restored, "--exclude", "*.partial")
	load.operator.Run("", "rclone", "copy", live, "backup", "--include", "/revocations/**")
	load.operator.Run("", "rclone", "copy", "backup", restored, "--include", "/revocations/**")
	// The load creates names during the copy, whose logs that lacks.
	runRecoverySteps(t, load.operator.WithEnv("PACKLOG_STORE=s3://"+devcluster.Bucket+"/restored", "PACKLOG_DISCARD_MISSING_LOGS=true"), "Use a copy of the bucket")
	load.acknowledged = expected
	load.startServers(cluster, "restored")
	assert.NotZero(t, load.operator.TryRun("", "git", "ls-remote", FormatRemote(load.servers[0].URL, revokedToken, names[0])).ExitCode)
	load.runDuring(names, func() {})
	for name := range load.acknowledged {
		load.operator.RunPacklog("gc", name, "--grace=0s")
	}
	load.startServers(cluster, "restored") // Their caches are empty.
	for name, refs := range load.acknowledged {
		load.operator.RunPacklog("verify", name)
		assert.Subset(t, CloneRepository(t, load.getRemote(0, name), "--mirror").ListRefs("."), refs, name)
	}
}

func TestVerifyOfAPrefixDetectsASlotThatMinIOOmits(t *testing.T) {
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "jq")
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{MinIOBinary: GetMinIOBinary(t)})
	name, operator := NewRepositoryName(), cluster.NewWorkspace(t).WithEnv("PACKLOG_STORE=s3://"+devcluster.Bucket+"/live")
	operator.RunPacklog("repo", "create", name)
	operator.RunPacklog("repo", "set-default-branch", name, "acknowledged")
	runRecoverySteps(t, operator, "Find the damage")
	slotKey := keys.GetSlotKey(reponame.Name(name), 2)
	metadataPath := filepath.Join(cluster.StoreDirectory, devcluster.Bucket, "live", slotKey, "xl.meta")
	metadata, err := os.ReadFile(metadataPath)
	require.NoError(t, err)
	metadata[20] ^= 1
	require.NoError(t, os.WriteFile(metadataPath, metadata, 0o600))

	requireFailure(t, tryRecoverySteps(t, operator, "Find the damage"), slotKey)
}
