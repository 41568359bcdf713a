//go:build !nogateway

package gateway

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"

	"github.com/veltrane/packlog/internal/objstore/s3store"
)

const (
	maxConnections = 100_000
	maxPartCount   = 10_000
	// ioBufferSize replaces a default of 1 MiB that is allocated per request.
	ioBufferSize = 64 << 10
)

// leanBackend omits from reads and listings the metadata that packlog does not
// use, such as tags and checksums. Writes are versitygw's own. See journal/development-cluster.md.
type leanBackend struct {
	*posix.Posix
	bucket string
}

// Serve runs the store until ctx is canceled. It changes the working directory,
// and a process may call it only once.
func Serve(ctx context.Context, options Options) error {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(directory, options.Bucket), 0o750); err != nil {
		return err
	}
	if err := (meta.XattrMeta{}).Test(directory); err != nil {
		return fmt.Errorf("store directory %s needs a file system with extended attributes: %w", directory, err)
	}
	files, err := posix.New(directory, etagDefaultingMeta{}, posix.PosixOpts{IOBufferSize: ioBufferSize})
	if err != nil {
		return fmt.Errorf("open store directory %s: %w", directory, err)
	}
	lean := leanBackend{files, options.Bucket}
	var store backend.Backend = lean
	if options.Sync {
		store = &durableBackend{leanBackend: lean, syncFile: (*os.File).Sync}
		syscall.Sync() // The directory may be new, or hold what a killed store had not synced.
	}
	server, err := newServer(store, options)
	if err != nil {
		return err
	}
	stopped := make(chan error, 1)
	go func() { stopped <- server.ServeMultiPort([]string{options.Listen}) }()
	select {
	case err := <-stopped:
		return err
	case <-ctx.Done():
		_ = server.ShutDown() // Its only error is a timeout of the requests in flight.
		return nil
	}
}

// newServer does not use versitygw's package embedgw, which would link the IAM,
// LDAP and Vault clients into every instance. See journal/server-runtime.md.
func newServer(store backend.Backend, options Options) (*s3api.S3ApiServer, error) {
	root := middlewares.RootUserConfig{Access: options.AccessKey, Secret: options.SecretKey}
	accounts := auth.NewIAMServiceSingle(auth.Account{Access: root.Access, Secret: root.Secret, Role: auth.RoleAdmin})
	return s3api.New(store, root, options.Region, accounts, nil, nil, nil, nil,
		s3api.WithConcurrencyLimiter(maxConnections, maxConnections),
		s3api.WithMpMaxParts(maxPartCount),
		s3api.WithHealth(options.HealthPath),
		s3api.WithKeepAlive(),
		s3api.WithQuiet(),
		// Instances work around a defect of any server called VERSITYGW, which etagDefaultingMeta removes.
		s3api.WithMiddleware("/", func(request fiber.Ctx) error {
			request.Set("Server", s3store.EmbeddedServerName)
			return request.Next()
		}),
	)
}
