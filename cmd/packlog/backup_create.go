package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

type backupCreateCommand struct {
	storeFlags
	backupFlags
	spoolFlags
	Rescan bool            `help:"Compare every log with the backup. Use it after another program has changed the bucket."`
	Full   bool            `help:"As --rescan, and check every object of the backup. Copy again whatever is damaged or missing."`
	Recopy []reponame.Name `placeholder:"NAMESPACE/NAME" help:"Copy this repository again, because its backup is damaged. Repeatable."`
}

func (*backupCreateCommand) Help() string {
	return `The snapshot has every write that was acknowledged before the command began. It is safe while the fleet serves
and collects, and beside any other backup command. It only reads --store. After a kill, run it again.

The exit code is 5 if a repository is damaged in --store. The snapshot then exists, and has all others.

Examples:

	packlog backup create --store s3://bucket/git --backup-store s3://backups/git
	packlog backup create --backup-store s3://backups/git --backup-region eu-west-1 --backup-profile backup --json`
}

func (c *backupCreateCommand) Run(ctx context.Context, output *console) error {
	source, backup, err := c.openBoth(ctx, &c.storeFlags)
	if err = cmp.Or(err, c.createSpoolDirectory()); err != nil {
		return err
	}
	location, err := s3store.ResolveLocation(ctx, s3store.Options{URL: c.Store, Endpoint: c.S3Endpoint})
	if err != nil {
		return err
	}
	var result capture.Result
	err = c.runWithProgress(ctx, output, func(options transfer.Options) (err error) {
		options.SpoolDirectory = c.SpoolDirectory
		result, err = capture.Create(ctx, objstore.WithoutWrites(source), backup, capture.Options{
			Options: options, ExportRevocations: revocation.ExportList, Rescan: c.Rescan, Full: c.Full, Recopy: c.Recopy,
			Clock: &c.backupClock, SourceClock: &c.bucketClock,
			Source: archive.Source{URL: location.URL, Endpoint: location.Endpoint, Region: location.Region, Addressing: c.S3Addressing},
		})
		return err
	})
	if err != nil {
		return err
	}
	_, _ = fmt.Fprint(output.Stderr, formatProblems("packlog: warning: ", result.Warnings))
	summary := fmt.Sprintf("created %s; %d changed", formatSnapshot(result.Snapshot), result.ChangedCount)
	return c.printWithProblems(output, result, summary, result.Problems, fmt.Sprintf(
		"snapshot %d is complete except for %d damaged repositories; run 'packlog verify' on them", result.Number, max(result.DamagedCount, int64(len(result.Problems)))))
}
