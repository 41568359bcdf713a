package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

// startSlowUplink returns the address of a relay that forwards about 1 MB a second of each connection to upstreamAddress.
func startSlowUplink(t *testing.T, upstreamAddress string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relayConnection := func(client net.Conn) {
		defer client.Close()
		upstream, err := new(net.Dialer).DialContext(t.Context(), "tcp", upstreamAddress)
		if err != nil {
			return
		}
		defer upstream.Close()
		go func() { _, _ = io.Copy(client, upstream); _ = client.Close() }()
		for buffer := make([]byte, 16<<10); err == nil; {
			var byteCount int
			byteCount, err = client.Read(buffer)
			time.Sleep(time.Duration(byteCount) * time.Microsecond)
			_, _ = upstream.Write(buffer[:byteCount])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayConnection(client)
		}
	}()
	return listener.Addr().String()
}

// See journal/bugs/http2-push-test-hangs.md. The hang depends on timing.
func TestLargePushOverHTTP2EndsWithAnOldLibcurl(t *testing.T) {
	t.Parallel()
	const pushCount, timeout = 12, 15 * time.Second
	if chooseUploadVersion(NewWorkspace(t), "HTTP/2", 1<<20) == "HTTP/2" {
		t.Skip("this git's libcurl has the fix")
	}
	cluster := GetSharedCluster(t)
	server, certificatePath := startTLSServer(t, cluster)
	address := startSlowUplink(t, server.Address)
	workspace := InitRepository(t).WithEnv("GIT_SSL_CAINFO=" + certificatePath)
	workspace.CommitFile("large", generateRandomBytes(3<<20))
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var pushes errgroup.Group
	for range pushCount {
		push := workspace.NewCommand(ctx, "git", "-c", "http.version=HTTP/2", "push", FormatRemote("https://"+address, cluster.Token, NewRepositoryName()), "main")
		push.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		push.Cancel = func() error { return syscall.Kill(-push.Process.Pid, syscall.SIGKILL) }
		pushes.Go(func() error {
			if output, err := push.CombinedOutput(); err != nil && ctx.Err() != nil {
				return fmt.Errorf("the push has not ended after %s", timeout)
			} else if err != nil {
				assert.NoError(t, err, string(output))
			}
			return nil
		})
	}
	knownbug.ExpectIntermittentFailure(t, pushes.Wait(), "has not ended")
}
