package e2e

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// devProcess is a running "packlog dev".
type devProcess struct {
	devcluster.Description
	command     *exec.Cmd
	pushCommand []string
}

func startDevProcess(t *testing.T, arguments ...string) *devProcess {
	workspace := NewWorkspace(t).WithEnv("TMPDIR=" + t.TempDir())
	readyFile := filepath.Join(workspace.Directory, "ready.json")
	dev := &devProcess{command: workspace.NewCommand(t.Context(), GetBinary(t),
		slices.Concat([]string{"dev", "--instances=2", "--listen=127.0.0.1:0", "--store-latency=0", "--ready-file", readyFile}, arguments)...)}
	dev.command.Stderr = t.Output()
	output, err := dev.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dev.command.Start())
	t.Cleanup(func() { _ = dev.command.Wait() })
	for lines := bufio.NewScanner(output); dev.pushCommand == nil && lines.Scan(); {
		if strings.Contains(lines.Text(), "git push") {
			dev.pushCommand = strings.Fields(lines.Text())
		}
	}
	dev.Description, err = devcluster.LoadDescription(readyFile)
	require.NoError(t, err)
	return dev
}

// stopWithSignal waits until no part of the cluster accepts connections.
func (d *devProcess) stopWithSignal(t *testing.T, signal os.Signal) (exitErr error) {
	require.NoError(t, d.command.Process.Signal(signal))
	exitErr = d.command.Wait()
	for _, url := range append(d.InstanceURLs, d.URL, d.DirectStoreURL, d.ProxyControlURL) {
		waitUntilClosed(t, strings.TrimPrefix(url, "http://"))
	}
	return exitErr
}

func TestDevRestartsOnTheSameDataAndKey(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	first := startDevProcess(t, "--data", dataDirectory)
	source := InitRepository(t)
	commit := source.CommitFile("README", "hello")
	source.RunGit(first.pushCommand[1:]...)

	concurrent := NewWorkspace(t).TryPacklog("dev", "--listen=127.0.0.1:0", "--data", dataDirectory)
	assert.Contains(t, concurrent.Stderr, "in use by another cluster")
	require.NoError(t, first.stopWithSignal(t, syscall.SIGTERM))

	second := startDevProcess(t, "--data", dataDirectory)
	assert.Equal(t, map[string]string{"refs/heads/main": commit}, source.ListRefs(FormatRemote(second.URL, first.Token, "demo/hello")))
	require.NoError(t, second.stopWithSignal(t, syscall.SIGINT))
}

func TestDevDeletesThrowawayData(t *testing.T) {
	t.Parallel()
	dev := startDevProcess(t)
	assert.DirExists(t, dev.StoreDirectory)
	require.NoError(t, dev.stopWithSignal(t, syscall.SIGINT))
	assert.NoDirExists(t, dev.StoreDirectory)
}

func TestDevChildrenDieWithIt(t *testing.T) {
	t.Parallel()
	dev := startDevProcess(t)
	require.NoError(t, syscall.Kill(dev.InstancePIDs[0], syscall.SIGSTOP))
	assert.Error(t, dev.stopWithSignal(t, syscall.SIGKILL))
}

func TestDevNamesTheCauseOfAFailedStart(t *testing.T) {
	t.Parallel()
	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer occupied.Close()
	workspace := NewWorkspace(t)
	assert.Contains(t, workspace.TryPacklog("dev", "--listen", occupied.Addr().String()).Stderr, "address already in use")
	assert.Contains(t, workspace.TryPacklog("dev", "--instances=0").Stderr, "--instances is 0")
	assert.Contains(t, workspace.WithEnv("PACKLOG_ANONYMOUS_ACCESS=all").TryPacklog("dev", "--listen=127.0.0.1:0").Stderr, "--anonymous-access")
}
