package e2e

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func TestReadingCommandsPrintEverythingOrFail(t *testing.T) {
	SkipUnlessLong(t)
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 1})
	name, workspace := pushNewRepository(t, cluster)
	operator := cluster.NewWorkspace(t)
	for index := range 12 {
		workspace.RunGit("push", cluster.GetRemote(name), fmt.Sprint("HEAD:refs/heads/topic-", index))
		operator.RunPacklog("repo", "fork", name, NewRepositoryName())
	}
	for _, arguments := range [][]string{{"repo", "list"}, {"repo", "list", "--json"}, {"log", name}, {"log", name, "--json"}, {"verify", name}, {"repo", "show", name}} {
		cluster.SetFaults(t, faultproxy.Faults{})
		expected := operator.TryPacklog(arguments...)
		assert.Zero(t, expected.ExitCode, expected.Stderr)
		if runtime.GOOS == "linux" {
			result := operator.TryRun("", "sh", append([]string{"-c", `"$0" "$@" >/dev/full`, GetBinary(t)}, arguments...)...)
			assert.Equal(t, 1, result.ExitCode, "%v with a full disk", arguments)
		}
		cluster.SetFaults(t, faultproxy.Faults{UnavailableRate: 0.2, ResetRate: 0.1, LostReplyRate: 0.1})
		if result := operator.TryPacklog(arguments...); result.ExitCode != 1 {
			assert.Zero(t, result.ExitCode, "%v: %s", arguments, result.Stderr)
			assert.Equal(t, expected.Stdout, result.Stdout, arguments)
		}
	}
}
