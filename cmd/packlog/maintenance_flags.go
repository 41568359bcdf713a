package main

import (
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// collectionFlags is embedded by serve and gc.
type collectionFlags struct {
	Grace     *time.Duration `placeholder:"1h" help:"How long orphaned and replaced packs stay. Default: 1h, or the longest that a server was given."`
	Retention *time.Duration `placeholder:"14d" help:"How long deleted repositories and former ref values stay. Default: 14d, or the longest that a server was given."`
	maintenanceMemoryFlag
}

type maintenanceMemoryFlag struct {
	MaintenanceMemory byteSize `placeholder:"2GiB" positive:"" help:"Memory of all pack merges and repacks together. A segment holds at most one object per KiB of it. A server's default is at most half of --memory-limit."`
}

func (f *collectionFlags) getPolicy() maintenance.Policy {
	policy := maintenance.Policy{UsesDefaultGrace: f.Grace == nil, UsesDefaultRetention: f.Retention == nil}
	if f.Grace != nil {
		policy.Grace = *f.Grace
	}
	if f.Retention != nil {
		policy.Retention = *f.Retention
	}
	return policy
}

type maintenanceFlags struct {
	collectionFlags
	SweepInterval time.Duration `default:"15m" help:"Time between the collection sweeps that all instances share. 0s turns them off."`
	SweepRate     int           `default:"250" positive:"" help:"Repositories per second that the sweeps of all instances together visit."`
	Compaction    bool          `default:"true" negatable:"" help:"Merge packs and repack after pushes. Sweeps do so regardless."`
	// AllowShortPeriods lets a test see days of maintenance in minutes. It is off because a fetch that
	// outlasts the retention can fail once its branch is deleted. See journal/branch-lifetimes.md.
	AllowShortPeriods bool `hidden:"" help:"For tests: accept a --retention below 1h, and expiry rules below 60 s."`
}

func (f *maintenanceFlags) checkPeriods() error {
	// A retention of 0 would make each sweep a purge.
	if f.Retention != nil && *f.Retention < maintenance.MinServingRetention && (!f.AllowShortPeriods || *f.Retention < time.Second) {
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
