package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

type recoverCommand struct {
	storeFlags
	outputFlags
	progressFlags
	DryRun             bool          `help:"Print the plan, and change nothing."`
	MaxLag             time.Duration `default:"24h" help:"Discard nothing because of a defect that is this much older than the bucket's newest slot. Report its repository as damaged instead."`
	DiscardMissingLogs bool          `help:"Give up the slots that the copy lacks, and all later changes of their repositories. Copy the logs of all that you keep first."`
	Concurrency        int           `default:"32" help:"Repositories that are read at once."`
}

func (*recoverCommand) Help() string {
	return `Run it on an rclone copy or a replica of a bucket, before an instance writes to that. Stop the replication first.
It brings each repository to its last complete state, completes forks and renames of which the copy has one half,
and prints what was lost, and the purges to repeat. It moves what it drops to lost/, where it stays until you delete it.
If it is interrupted, run it again.

The exit code is 0 if every repository is whole afterwards, and 5 if some are damaged or lack slots, and were left unchanged.
It hashes the packs and Git LFS objects of the last --max-lag. Of older ones it checks only the size; 'packlog verify' reads them.

Examples:

	packlog recover --store s3://replica/git --dry-run
	packlog recover --store s3://replica/git --json > lost.json`
}

func (c *recoverCommand) Run(ctx context.Context, output *console) error {
	if c.MaxLag <= 0 || c.Concurrency <= 0 {
		return withExitCode(exitcode.Usage, errors.New("--max-lag and --concurrency must be positive"))
	}
	c.isReadOnly = c.DryRun
	bucket, err := c.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	var changedCount, damagedCount int
	nameCount, err := recovery.Run(ctx, recovery.Options{
		Store: bucket.Store, Objects: bucket.Objects, Clock: bucket.Clock, Location: s3store.NormalizeURL(c.Store),
		MaxLag: c.MaxLag, DiscardsMissingLogs: c.DiscardMissingLogs, Concurrency: c.Concurrency, DryRun: c.DryRun,
		OnProgress: func(message string) { c.printProgress(output, "recover", message) },
		OnReport: func(report recovery.Report) error {
			if report.Damage != "" {
				damagedCount++
			} else {
				changedCount++
			}
			return c.printResult(output, report, "%s", formatRecoveryReport(report))
		},
	})
	if err == nil && !c.JSON {
		verb := map[bool]string{false: "changed", true: "would change"}[c.DryRun]
		err = output.printf("read %d names, %s %d\n", nameCount, verb, changedCount)
	}
	if err != nil || damagedCount == 0 {
		return err
	}
	return withExitCode(exitcode.CheckFailed, fmt.Errorf("%d repositories are damaged and were left unchanged: "+
		"copy their missing keys, run 'packlog repair', raise --max-lag to roll them back, or pass --discard-missing-logs for those that lack slots", damagedCount))
}

func formatRecoveryReport(report recovery.Report) string {
	const maxPrintedKeys = 3
	lines := []string{fmt.Sprintf("%s: %s, keeps %d of at least %d slots", report.Repository, report.Status, report.KeptSlot, report.LastKnownSlot)}
	if report.Damage != "" {
		lines[0] = fmt.Sprintf("%s: damaged: %s", report.Repository, report.Damage)
	}
	if !report.KeptTime.IsZero() && (report.KeptSlot < report.LastKnownSlot || report.Damage != "") {
		lines = append(lines, "last complete state: "+report.KeptTime.Format(time.RFC3339))
	}
	for _, key := range report.MissingKeys[:min(len(report.MissingKeys), maxPrintedKeys)] {
		lines = append(lines, "missing: "+key)
	}
	if omittedCount := len(report.MissingKeys) - maxPrintedKeys; omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("missing: %d more keys", omittedCount))
	}
	for _, event := range report.Lost {
		lines = append(lines, "lost: "+strings.TrimSpace(event.FormatText()))
	}
	for _, hash := range report.LostLFSObjects {
		lines = append(lines, "lost: Git LFS object "+hash)
	}
	for _, event := range report.PossiblyLost {
		lines = append(lines, "possibly lost: "+strings.TrimSpace(event.FormatText()))
	}
	for _, removal := range report.UndoneRemovals {
		lines = append(lines, formatUndoneRemoval(removal))
	}
	if len(report.UndoneRemovals) > 0 {
		lines = append(lines, "purged or erased data may be back: repeat each purge of this name, and each erasure of its namespace, that may have written those slots")
	}
	return strings.Join(append(lines, report.Actions...), "\n  ") + "\n"
}

func formatUndoneRemoval(removal recovery.Removal) string {
	description := map[recovery.RemovalKind]string{
		recovery.Pruning:        "pruning of git objects",
		recovery.LFSRemoval:     "removal of Git LFS objects",
		recovery.PinRelease:     "release of the packs of a deleted repository or a fork",
		recovery.Erasure:        "erasure of the log",
		recovery.UnknownRemoval: "any purge or erasure",
	}[removal.Kind]
	line := fmt.Sprintf("possibly undone: slot %d or later: %s", removal.Slot, description)
	if !removal.Time.IsZero() {
		line = fmt.Sprintf("undone: slot %d at %s: %s", removal.Slot, removal.Time.Format(time.RFC3339), description)
	}
	return strings.Join(append([]string{line}, removal.LFSObjects...), " ")
}
