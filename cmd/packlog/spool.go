package main

import (
	"fmt"
	"os"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// spoolFlags is embedded by the commands that write packs.
type spoolFlags struct {
	SpoolDirectory string `type:"path" placeholder:"DIR" help:"Directory for packs and Git LFS objects in transit. The default is the system's temporary directory."`
}

func (f *spoolFlags) createSpoolDirectory() error {
	if f.SpoolDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(f.SpoolDirectory, 0o700); err != nil {
		return withExitCode(exitcode.Usage, fmt.Errorf("--spool-directory: %w", err))
	}
	return nil
}

// commandDiskCacheSize holds the rows and trees of 40 million objects, which a job reads at random.
const commandDiskCacheSize = 4 << 30

// newCacheOptions returns a cache that spills to the spool directory.
func (f *spoolFlags) newCacheOptions(memoryBytes int64) odb.CacheOptions {
	return odb.CacheOptions{MemoryBytes: memoryBytes, DiskBytes: commandDiskCacheSize, Directory: f.SpoolDirectory, SpoolDirectory: f.SpoolDirectory}
}
