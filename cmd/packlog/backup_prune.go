package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

type backupPruneCommand struct {
	backupFlags
	unusedStoreFlags
	KeepLast   int           `positive:"" placeholder:"COUNT" help:"Keep this many of the latest snapshots."`
	KeepWithin time.Duration `positive:"" placeholder:"DURATION" help:"Keep the snapshots that began at most this long before the latest."`
	KeepDaily  int           `positive:"" placeholder:"COUNT" help:"Keep the last snapshot of each of this many days, in UTC, that have one."`
	DryRun     bool          `help:"Print what would be removed, and change nothing."`
}

func (*backupPruneCommand) Help() string {
	return `Keeps the latest snapshot, and each that any --keep flag selects. It is safe beside 'backup create' and another prune.
'--keep-last 1' alone overrides a configured policy; other flags add to it.
A restore or check of a snapshot that it removes fails with exit code 3. After a kill, run it again.

Examples:

	packlog backup prune --backup-store s3://backups/git --keep-within 1d --keep-daily 30
	packlog backup prune --keep-last 1 --dry-run`
}

// applyPrunePrecedence makes a sole '--keep-last 1', which adds nothing to another policy, override the configured one.
// It prints a configured policy that extends any other command line.
func applyPrunePrecedence(parsed *kong.Context) error {
	if parsed.Command() != "backup prune" {
		return nil
	}
	var statedFlags, configuredFlags []*kong.Flag
	for _, flag := range parsed.Flags() {
		if !strings.HasPrefix(flag.Name, "keep-") || flag.Target.IsZero() {
			continue
		}
		if countOccurrences(parsed, flag) > 0 {
			statedFlags = append(statedFlags, flag)
		} else {
			configuredFlags = append(configuredFlags, flag)
		}
	}
	for _, flag := range configuredFlags {
		if len(statedFlags) == 1 && statedFlags[0].Name == "keep-last" && statedFlags[0].Target.Int() == 1 {
			flag.Target.SetZero()
		} else if len(statedFlags) > 0 {
			_, _ = fmt.Fprintf(parsed.Stderr, "packlog: also using --%s=%v from %s or the config file\n", flag.Name, flag.Target.Interface(), getVariableName(flag.Name))
		}
	}
	return nil
}

func (c *backupPruneCommand) Run(ctx context.Context, output *console) error {
	policy := prune.Policy{KeepLast: c.KeepLast, KeepWithin: c.KeepWithin, KeepDaily: c.KeepDaily}
	if policy == (prune.Policy{}) {
		return withExitCode(exitcode.Usage, errors.New("expected at least one of --keep-last, --keep-within and --keep-daily"))
	}
	backup, err := c.openBackup(ctx)
	if err != nil {
		return err
	}
	var result prune.Result
	err = c.runWithProgress(ctx, output, func(options transfer.Options) (err error) {
		result, err = prune.PruneBackup(ctx, backup, prune.Options{Options: options, Policy: policy, DryRun: c.DryRun, Clock: &c.backupClock})
		return err
	})
	if err != nil {
		return err
	}
	if len(result.KeptNumbers)+len(result.RemovedNumbers)+len(result.Problems) == 0 {
		return withExitCode(exitcode.NotFound, errors.New("the backup has no snapshot; check --backup-store"))
	}
	format := "removed %d snapshots, kept %d, and deleted %d objects of %s"
	if c.DryRun {
		format = "would remove %d snapshots, keep %d, and delete %d objects of %s"
	}
	summary := fmt.Sprintf(format,
		len(result.RemovedNumbers), len(result.KeptNumbers), result.DeletedBlobCount, formatByteCount(result.DeletedByteCount))
	return c.printWithProblems(output, result, summary, result.Problems, "no object of the repositories with a damaged backup was deleted")
}
