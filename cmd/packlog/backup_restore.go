package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

type backupRestoreCommand struct {
	storeFlags
	backupFlags
	snapshotFlags
	spoolFlags
	Name             reponame.Name `arg:"" optional:"" placeholder:"NAMESPACE/NAME" help:"Repository in the snapshot. Without it, the whole snapshot."`
	As               reponame.Name `placeholder:"NAMESPACE/NAME" help:"Free name for the restored repository. The default is its own."`
	SourceS3Endpoint string        `name:"source-s3-endpoint" placeholder:"URL" help:"Endpoint from which to read the revocations of the snapshot's source. The default is the one that 'backup create' used."`
	SourceProfile    string        `placeholder:"NAME" help:"Profile in the AWS configuration files with the credentials for that read."`
}

func (*backupRestoreCommand) Help() string {
	return `Without a name, it fills --store, which must be empty. To restore faster, run the same command on several machines.
Each exits once the whole snapshot is restored; until then 'packlog serve' refuses the store. It merges later
revocations from the bucket of which the snapshot was taken, and warns if that cannot be read.

With a name, it creates that repository in --store, which may be in use. After a kill, run either form again.

Examples:

	packlog backup restore --backup-store s3://backups/git --store s3://bucket/restored
	packlog backup restore acme/web --as acme/web-monday --snapshot 42`
}

func (c *backupRestoreCommand) Run(ctx context.Context, output *console) error {
	if c.Name == "" && c.As != "" {
		return withExitCode(exitcode.Usage, errors.New("--as needs the name of a repository to restore"))
	}
	target, backup, err := c.openBoth(ctx, &c.storeFlags)
	if err = cmp.Or(err, c.createSpoolDirectory()); err != nil {
		return err
	}
	if backup = objstore.WithoutWrites(backup); c.Name != "" {
		return c.restoreRepository(ctx, output, backup)
	}
	var result restore.BucketResult
	err = c.runWithProgress(ctx, output, func(options transfer.Options) (err error) {
		options.SpoolDirectory = c.SpoolDirectory
		result, err = restore.RestoreBucket(ctx, backup, target, restore.BucketOptions{
			Options: options, SnapshotNumber: uint64(c.Snapshot),
			Revocations: restore.Revocations{Export: revocation.ExportList, Import: revocation.NewListImporter(&c.bucketClock), Covers: revocation.CoversList},
			OpenSource:  c.openSource,
		})
		return err
	})
	if err != nil {
		return err
	}
	if result.SourceError != "" {
		_, _ = fmt.Fprintf(output.Stderr, "packlog: warning: repeat each 'packlog token revoke' that followed the latest snapshot, "+
			"because the revocations of its source cannot be read: %s\n", result.SourceError)
	}
	return c.printWithProblems(output, result, "restored "+formatSnapshot(result.Snapshot), result.Problems,
		"the restore is finished and can be served, but the listed repositories are damaged or outdated")
}

func (c *backupRestoreCommand) openSource(ctx context.Context, source archive.Source) (objstore.Store, error) {
	return c.openStore(ctx, s3store.Options{
		URL: source.URL, Endpoint: cmp.Or(c.SourceS3Endpoint, source.Endpoint), Region: source.Region, AWSProfile: c.SourceProfile,
		Addressing: source.Addressing,
	})
}

func (c *backupRestoreCommand) restoreRepository(ctx context.Context, output *console, backup objstore.Store) error {
	bucket, err := c.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	var result restore.RepositoryResult
	err = c.runWithProgress(ctx, output, func(options transfer.Options) (err error) {
		options.SpoolDirectory = c.SpoolDirectory
		result, err = restore.RestoreRepository(ctx, backup, restore.RepositoryOptions{
			Options: options, SnapshotNumber: uint64(c.Snapshot), Name: c.Name,
			Target: bucket.Repositories.Open(cmp.Or(c.As, c.Name)), TargetStore: transfer.LimitUploads(bucket.Store, c.Concurrency),
			Maintainer: bucket.Maintainer,
		})
		return err
	})
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("restored %s from slot %d of %s in snapshot %d: %d refs, %d LFS objects",
		result.Name, result.SourceSlot, result.SourceName, result.SnapshotNumber, result.RefCount, result.LFSObjectCount)
	return c.printWithProblems(output, result, summary, result.Problems, "the repository is restored, but lacks the listed objects, or may lack changes from before the snapshot")
}
