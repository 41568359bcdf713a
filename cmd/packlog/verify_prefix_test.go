package main

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestInterruptedVerificationOfAPrefixReportsNoFailedRepository(t *testing.T) {
	store := objstore.NewMemory()
	maintenancetest.StartInstance(t, store).Push("acme/web", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	verifier := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if strings.Contains(request.Key, "acme/web/") {
			interrupt()
		}
		return send(ctx)
	}))
	command, _ := parseWithStderr[*verifyCommand](t, "verify --store s3://bucket --prefix acme/")
	var stderr strings.Builder

	err := command.verifyPrefix(ctx, verifier.Node, &console{Stdout: io.Discard, Stderr: &stderr})

	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, stderr.String())
}
