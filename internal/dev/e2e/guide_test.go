package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// readShellBlocks returns the commands of one page of the manual.
func readShellBlocks(t *testing.T, page string) string {
	content, err := os.ReadFile(filepath.Join("../../../docs", page))
	require.NoError(t, err)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(content, -1) {
		script.Write(block[1])
	}
	return script.String()
}

func TestCommandsOfTheGuideWork(t *testing.T) {
	t.Parallel()
	SkipUnlessInstalled(t, "curl", "jq", "python3")
	script := "PATH=$1:$PATH; trap 'kill $RECEIVER || true' EXIT; git init -b main app; git -C app commit --allow-empty -m first\n" + readShellBlocks(t, "guide.md")
	user := NewWorkspace(t)
	user.WriteFile("webhook.secret", user.RunPacklog("webhook", "secret"))
	address, release, err := devcluster.ReserveLoopbackAddress()
	require.NoError(t, err)
	defer release()
	variables := []string{"PACKLOG_WEBHOOK_URL=http://" + address, "PACKLOG_WEBHOOK_SECRET_FILE=" + filepath.Join(user.Directory, "webhook.secret")}
	description, err := json.Marshal(StartCluster(t, devcluster.Options{InstanceCount: 2, Env: variables}).Describe())
	require.NoError(t, err)
	user = user.WithEnv(variables...).WithEnv("GIT_TRACE_PACKET=" + filepath.Join(user.Directory, "packets.log"))
	user.WriteFile("cluster.json", string(description))

	output := user.Run("", "bash", "-o", "pipefail", "-ec", script, "guide", filepath.Dir(GetBinary(t)))
	require.Contains(t, output, "\n+port 8001\n")
	require.Contains(t, output, "agent-1/work: merged\nagent-2/work: failed\nagent-3/work: merged")
	require.Contains(t, output, `"text":"port 8003"`)
	// A push continues after a failed negotiation, and no other command of the guide sends a have line.
	require.Regexp(t, `< ACK [0-9a-f]{40}`, user.ReadFile("packets.log"), "no push has negotiated")
}
