package e2e

import (
	"bufio"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerDrainsAfterTheReaderOfItsLogHasExited(t *testing.T) {
	t.Parallel()
	server := GetSharedCluster(t).NewWorkspace(t).NewCommand(t.Context(), GetBinary(t), "serve", "--listen", "127.0.0.1:0")
	log, err := server.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	for reader, line := bufio.NewReader(log), ""; !strings.Contains(line, `"msg":"listening"`); {
		line, err = reader.ReadString('\n')
		require.NoError(t, err)
	}
	require.NoError(t, log.Close())
	require.NoError(t, server.Process.Signal(syscall.SIGTERM))
	require.NoError(t, server.Wait())
}
