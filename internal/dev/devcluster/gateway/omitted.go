// The tag nogateway takes a quarter off the executable, and 5 MiB off an idle
// instance. It is off because "packlog dev" needs the gateway. Set it for
// production images. See journal/server-runtime.md.

//go:build nogateway

package gateway

import (
	"context"
	"errors"
)

// Serve fails, because this executable has no embedded store.
func Serve(context.Context, Options) error {
	return errors.New("this executable was built with the tag nogateway and has no embedded store: use --minio or --external-store")
}
