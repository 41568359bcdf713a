//go:build !linux

package heaptuner

import "errors"

// EnableHugePages requires Linux.
func EnableHugePages() error { return errors.ErrUnsupported }
