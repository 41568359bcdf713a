//go:build !nogateway

package gateway

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/embedgw"
)

const (
	maxConnections = 100_000
	// ioBufferSize replaces a default of 1 MiB that is allocated per request.
	ioBufferSize = 64 << 10
)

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
	backend, err := posix.New(directory, meta.XattrMeta{}, posix.PosixOpts{IOBufferSize: ioBufferSize})
	if err != nil {
		return fmt.Errorf("open store directory %s: %w", directory, err)
	}
	err = embedgw.RunVersityGW(ctx, statListingBackend{backend}, &embedgw.Config{
		RootUserAccess:    options.AccessKey,
		RootUserSecret:    options.SecretKey,
		Region:            options.Region,
		Ports:             []string{options.Listen},
		MaxConnections:    maxConnections,
		MaxRequests:       maxConnections,
		MultipartMaxParts: 10_000,
		HealthPath:        options.HealthPath,
		KeepAlive:         true,
		Quiet:             true,
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}
