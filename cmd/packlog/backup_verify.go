package main

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
)

type backupVerifyCommand struct {
	backupFlags
	unusedStoreFlags
	snapshotFlags
	Quick bool `help:"Check only that each object is stored with its size, and read no pack."`
}

func (*backupVerifyCommand) Help() string {
	return `Hashes every object of the snapshot, replays every log, and checks that the snapshot has each pack and Git LFS object
that a repository uses. It reads only the backup.

The exit code is 0 if the snapshot is intact, 5 if it is damaged, 3 if it does not exist,
and 1 if the check could not finish.

Examples:

	packlog backup verify --backup-store s3://backups/git --quick
	packlog backup verify --snapshot 42 --json`
}

func (c *backupVerifyCommand) Run(ctx context.Context, output *console) error {
	backup, err := c.openBackup(ctx)
	if err != nil {
		return err
	}
	var result check.Result
	err = c.runWithProgress(ctx, output, func(options transfer.Options) (err error) {
		result, err = check.VerifySnapshot(ctx, objstore.WithoutWrites(backup),
			check.Options{Options: options, SnapshotNumber: uint64(c.Snapshot), Quick: c.Quick})
		return err
	})
	if err != nil {
		return err
	}
	return c.printWithProblems(output, result, "checked "+formatSnapshot(result.Snapshot), result.Problems, fmt.Sprintf(
		"snapshot %d is damaged; 'packlog backup create --recopy NAME' copies a repository again, and --full all that is damaged", result.Number))
}
