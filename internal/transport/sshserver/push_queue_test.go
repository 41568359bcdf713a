package sshserver

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
)

func TestQueuedPushWaitsBeforeItsAdvertisement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyTime = 2 * testIdleTimeout
		server, _, _ := newRepositoryServer(t)
		ctx, running := admissiontest.NewBusyContext(t, admission.RunningPushes, busyTime)
		startedAt := time.Now()
		client := connectClientTo(t, server, func(socket net.Conn) { server.serveConnection(ctx, socket, nil) })
		defer client.Close()
		session, err := client.NewSession()
		require.NoError(t, err)
		stdin, err := session.StdinPipe()
		require.NoError(t, err)
		stdout, err := session.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, session.Start("git-receive-pack acme/app"))

		_, err = stdout.Read(make([]byte, 1))
		require.NoError(t, err)
		assert.GreaterOrEqual(t, time.Since(startedAt), busyTime)

		commit := maintenancetest.NewCommit("topic")
		_, err = io.WriteString(stdin, encodeCreation(commit)+string(commit.Pack))
		require.NoError(t, err)
		output, err := io.ReadAll(stdout)
		require.NoError(t, err)
		assert.Contains(t, string(output), "ok refs/heads/topic")
		assert.Zero(t, running.GetUsage().Held)
	})
}
