package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

const backupProgressInterval = 2 * time.Second

type backupCommand struct {
	Create  backupCreateCommand  `cmd:"" help:"Take a snapshot of every repository, and copy what has changed since the last one."`
	List    backupListCommand    `cmd:"" help:"List the snapshots, or the state of one repository in each."`
	Verify  backupVerifyCommand  `cmd:"" help:"Check that a snapshot can be restored."`
	Prune   backupPruneCommand   `cmd:"" help:"Remove old snapshots, and delete what only they use."`
	Restore backupRestoreCommand `cmd:"" help:"Restore a snapshot into an empty prefix, or one repository under a free name."`
}

// backupFlags is embedded by the backup commands.
type backupFlags struct {
	outputFlags
	progressFlags
	BackupStore        string `required:"" placeholder:"s3://BUCKET/PREFIX" help:"Bucket and key prefix that hold the backup."`
	BackupS3Endpoint   string `name:"backup-s3-endpoint" placeholder:"URL" help:"Endpoint of the backup's S3-compatible store. The default is AWS, whatever --s3-endpoint is."`
	BackupS3Addressing string `name:"backup-s3-addressing" default:"auto" help:"--s3-addressing for the backup's store."`
	BackupS3Encryption string `name:"backup-s3-encryption" placeholder:"MODE" help:"--s3-encryption for the backup's store."`
	BackupS3KMSKeyID   string `name:"backup-s3-kms-key-id" placeholder:"ARN" help:"--s3-kms-key-id for the backup's store."`
	BackupRegion       string `placeholder:"REGION" help:"Region of the backup's bucket. The default is the AWS configuration's."`
	BackupProfile      string `placeholder:"NAME" help:"Profile in the AWS configuration files with the backup's credentials. The default is the credentials of --store."`
	Concurrency        int    `default:"256" positive:"" help:"Repositories in progress, and requests in flight to each store."`
	// backupClock follows the store of openBackup, and bucketClock the other store of openBoth.
	backupClock, bucketClock objstore.Clock
}

// openStore returns a store with at most --concurrency requests in flight. It sends no request.
func (f *backupFlags) openStore(ctx context.Context, options s3store.Options) (objstore.Store, error) {
	options.DisableHedging = true // A bulk copy waits for throughput, which a second copy of a request only lowers.
	store, err := s3store.Open(ctx, options)
	if err != nil {
		return nil, withExitCode(exitcode.Usage, err)
	}
	return transfer.LimitUploads(transfer.LimitRequests(transfer.DetectCorruption(store), f.Concurrency), f.Concurrency), nil
}

func (f *backupFlags) openBackup(ctx context.Context) (objstore.Store, error) {
	store, err := f.openStore(ctx, s3store.Options{
		URL: f.BackupStore, Endpoint: f.BackupS3Endpoint, Region: f.BackupRegion, AWSProfile: f.BackupProfile,
		Addressing: f.BackupS3Addressing, Encryption: f.BackupS3Encryption, KMSKeyID: f.BackupS3KMSKeyID, Clock: &f.backupClock,
		DisableGuard: true, // Its probe needs DELETE. A snapshot checks put-if-absent before its only conditional write.
	})
	if err != nil {
		return nil, fmt.Errorf("--backup-store: %w", err)
	}
	return store, nil
}

// openBoth returns the store of bucket and the backup, of which neither may lie inside the other.
func (f *backupFlags) openBoth(ctx context.Context, bucket *storeFlags) (store, backup objstore.Store, err error) {
	if store, err = f.openStore(ctx, bucket.completeOptions(s3store.Options{Clock: &f.bucketClock})); err != nil {
		return nil, nil, err
	}
	if backup, err = f.openBackup(ctx); err != nil {
		return nil, nil, err
	}
	storePrefix, backupPrefix := s3store.NormalizeURL(bucket.Store)+"/", s3store.NormalizeURL(f.BackupStore)+"/"
	isNested := strings.HasPrefix(storePrefix, backupPrefix) || strings.HasPrefix(backupPrefix, storePrefix)
	if isNested && strings.EqualFold(strings.Trim(bucket.S3Endpoint, "/ "), strings.Trim(f.BackupS3Endpoint, "/ ")) {
		err = fmt.Errorf("--store %s and --backup-store %s overlap: neither prefix may contain the other", storePrefix, backupPrefix)
	}
	return store, backup, withExitCode(exitcode.Usage, err)
}

// runWithProgress calls run, prints its progress meanwhile and at its end, and gives its error an exit code.
func (f *backupFlags) runWithProgress(ctx context.Context, output *console, run func(transfer.Options) error) error {
	progress, startedAt := new(transfer.Progress), time.Now()
	printProgress := func() {
		if !f.Quiet {
			doneCount := progress.RepositoryCount.Load()
			_, _ = fmt.Fprintf(output.Stderr, "%d of %d repositories, %s read, %s\n",
				doneCount, max(doneCount, progress.TotalRepositoryCount.Load()),
				formatByteCount(progress.ByteCount.Load()), time.Since(startedAt).Round(time.Second))
		}
	}
	printContext, stopPrinting := context.WithCancel(ctx)
	var printer sync.WaitGroup
	printer.Go(func() {
		for ctxtime.Sleep(printContext, backupProgressInterval) {
			printProgress()
		}
	})
	err := run(transfer.Options{Concurrency: f.Concurrency, Progress: progress})
	stopPrinting()
	if printer.Wait(); err == nil {
		printProgress()
	}
	return withBackupExitCode(err)
}

func withBackupExitCode(err error) error {
	switch {
	case errors.Is(err, archive.ErrNoSnapshot), errors.Is(err, restore.ErrNoRepository):
		return withExitCode(exitcode.NotFound, err)
	case errors.Is(err, capture.ErrOtherSource), errors.Is(err, restore.ErrTargetInUse), errors.Is(err, restore.ErrUnfinished):
		return withExitCode(exitcode.Conflict, err)
	case transfer.IsLost(err):
		return withExitCode(exitcode.CheckFailed, err)
	default:
		return err
	}
}

// checkRestoreFinished refuses a store whose restore has not ended. A write could take the number of a slot that is still to come.
func checkRestoreFinished(ctx context.Context, store objstore.Store) error {
	_, err := restore.CheckFinished(ctx, store)
	return withBackupExitCode(err)
}

// printWithProblems prints a result as JSON, or else problems and summary. If there is a problem, it fails with failure.
func (f *backupFlags) printWithProblems(output *console, result any, summary string, problems []archive.Problem, failure string) error {
	if err := f.printResult(output, result, "%s%s\n", formatProblems("", problems), summary); err != nil || len(problems) == 0 {
		return err
	}
	return withExitCode(exitcode.CheckFailed, errors.New(failure))
}

func formatProblems(linePrefix string, problems []archive.Problem) string {
	var text strings.Builder
	for _, problem := range problems {
		fmt.Fprintf(&text, "%s%s: %s\n", linePrefix, cmp.Or(string(problem.Repository), "index"), problem.Message)
	}
	return text.String()
}

func formatSnapshot(snapshot archive.Snapshot) string {
	return fmt.Sprintf("snapshot %d of %s at %s: %d repositories, %s", snapshot.Number, snapshot.Source.URL,
		snapshot.StartedAt.Format(time.RFC3339), snapshot.RepositoryCount, formatByteCount(snapshot.ByteCount))
}

func formatByteCount(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

// snapshotFlags is embedded by the commands that read one snapshot.
type snapshotFlags struct {
	Snapshot snapshotNumber `placeholder:"NUMBER" help:"Snapshot, as 'packlog backup list' shows it. The default is the latest."`
}

// snapshotNumber is 0 for the latest snapshot.
type snapshotNumber uint64

func (n *snapshotNumber) UnmarshalText(text []byte) error {
	trimmed := strings.TrimSpace(string(text))
	number, err := strconv.ParseUint(trimmed, 10, 32)
	if (err != nil || number == 0) && !strings.EqualFold(trimmed, "latest") {
		return fmt.Errorf("invalid snapshot %q: expected a positive number, or latest", text)
	}
	*n = snapshotNumber(number)
	return nil
}
