package main

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxStorePrefixLength is what a key with a manifest leaves of S3's 1,024 bytes.
const maxStorePrefixLength = 1024 - keys.MaxKeyLength

func (c *serveCommand) checkStorePrefix() error {
	_, path, _ := strings.Cut(strings.TrimSpace(c.Store), "://")
	_, prefix, _ := strings.Cut(path, "/")
	if length := len(strings.Trim(prefix, "/") + "/"); c.ManifestInKey && length > maxStorePrefixLength {
		return fmt.Errorf("the prefix of --store has %d bytes: shorten it to %d, or pass --no-manifest-in-key", length, maxStorePrefixLength)
	}
	return nil
}
