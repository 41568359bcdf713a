package main

import (
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// collectionFlags is embedded by serve and gc.
type collectionFlags struct {
	Grace             time.Duration `default:"1h" help:"How long orphaned and replaced packs stay."`
	Retention         time.Duration `default:"14d" help:"How long deleted repositories, and the objects of former ref values, stay."`
	MaintenanceMemory byteSize      `default:"2GiB" positive:"" help:"Memory of all merges and repacks together. A pack holds at most one object per KiB of it."`
}

type maintenanceFlags struct {
	collectionFlags
	SweepInterval time.Duration `default:"15m" help:"Time between the collection sweeps that all instances share. 0s turns them off."`
	Compaction    bool          `default:"true" negatable:"" help:"Merge packs in the background."`
}

func (f *maintenanceFlags) checkPeriods() error {
	if f.Retention < maintenance.MinServingRetention {
		return fmt.Errorf("--retention must be at least %s, so that a request can finish after its branch is deleted; "+
			"to purge objects now, run 'packlog gc NAME --grace 0s --retention 0s'", maintenance.MinServingRetention)
	}
	return nil
}

// progressFlags is embedded by the commands that report their steps.
type progressFlags struct {
	Quiet bool `help:"Print no progress."`
}

func (f *progressFlags) printProgress(output *console, name reponame.Name, message string) {
	if !f.Quiet {
		_, _ = fmt.Fprintf(output.Stderr, "%s: %s\n", name, message)
	}
}
