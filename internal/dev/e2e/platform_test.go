package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/deploy"
	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// If HAProxy is installed, the page runs through it, and it discovers the instances through DNS.
func TestCommandsOfThePlatformPageWork(t *testing.T) {
	t.Parallel()
	SkipUnlessInstalled(t, "curl", "jq", "python3")
	script := "PATH=$1:$PATH; trap 'kill $SERVICE_PID || true' EXIT\n" + readShellBlocks(t, "platform.md")
	user, source := NewWorkspace(t), startUpstream(t)
	source.work.CommitFile("README", "content")
	source.work.RunGit("push", "origin", "main")
	user.WriteFile("webhook.secret", user.RunPacklog("webhook", "secret"))
	address, release, err := devcluster.ReserveLoopbackAddress()
	require.NoError(t, err)
	defer release()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2, Env: []string{
		"PACKLOG_ALLOWED_REMOTE_HOST=127.0.0.1,localhost", "PACKLOG_ADMISSION_URL=http://" + address + "/admit",
		"PACKLOG_WEBHOOK_SECRET_FILE=" + filepath.Join(user.Directory, "webhook.secret"),
	}})
	description := cluster.Describe()
	if _, err := exec.LookPath("haproxy"); err == nil {
		haproxy, err := cluster.StartHAProxy(t.Context(), deploy.HAProxyConfig)
		require.NoError(t, err)
		description.URL = haproxy.URL
	}
	encoded, err := json.Marshal(description)
	require.NoError(t, err)
	user.WriteFile("cluster.json", string(encoded))
	user = user.WithEnv("UPSTREAM="+source.url, "UPSTREAM_AUTHORIZATION="+upstreamAuthorization, "SERVICE="+address)

	output := user.Run("", "bash", "-o", "pipefail", "-ec", script, "platform", filepath.Dir(GetBinary(t)))
	assert.Regexp(t, `(?s)import refs/heads/main: updated\n.*private key in \['config'\].*refused\n.*merge: merged\nsync: updated\n`+
		`usage: [1-9]\d+ bytes in 2 repositories\n.*namespace acme is read-only.*refused`, output)
	assert.Equal(t, "port 8000", source.bare.RunGit("show", "main:config"))
	assert.Contains(t, user.ReadFile("acme.secret"), "whsec_")
	var logs strings.Builder
	for _, instance := range cluster.Instances {
		log, err := os.ReadFile(instance.LogPath)
		require.NoError(t, err)
		logs.Write(log)
	}
	assert.Contains(t, logs.String(), `"trace_id":"`+traceID+`"`)
}
