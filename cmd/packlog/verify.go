package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/heaptuner"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

type verifyCommand struct {
	storeFlags
	outputFlags
	progressFlags
	Name        reponame.Name `arg:"" optional:"" placeholder:"NAMESPACE/NAME" help:"Repository."`
	Prefix      *string       `placeholder:"TEXT" help:"Check every name that starts with this instead. '' selects all."`
	Quick       bool          `help:"Check only that each pack is stored, and read none."`
	Concurrency int           `default:"16" help:"Repositories that are checked at once."`
}

func (*verifyCommand) Help() string {
	return `Replays the whole log, compares each checkpoint with the replay, hashes every object in every pack,
and checks that nothing that an object or a ref refers to is missing. It is safe on a repository in use.

The exit code is 0 if the repository is intact, 5 if it is damaged, 3 if it does not exist,
and 1 if the check could not finish.

Examples:

	packlog verify acme/web
	packlog verify --prefix acme/ --quick --json`
}

func (c *verifyCommand) Run(ctx context.Context, output *console) error {
	if (c.Name == "") == (c.Prefix == nil) {
		return withExitCode(exitcode.Usage, errors.New("expected either a repository or --prefix"))
	} else if c.Concurrency <= 0 {
		return withExitCode(exitcode.Usage, errors.New("--concurrency must be positive"))
	}
	c.isReadOnly = true
	bucket, err := c.openNode(ctx, node.Options{Objects: odb.CacheOptions{MemoryBytes: scanCacheSize, DetectsCorruption: true}}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	go heaptuner.Run(ctx, func() int64 { return bucket.Objects.GetStats().MemoryBytes })
	if c.Prefix != nil {
		return c.verifyPrefix(ctx, bucket, output)
	}
	options := c.getOptions(bucket)
	options.OnProgress = func(message string) { c.printProgress(output, c.Name, message) }
	report, err := verify.Check(ctx, c.Name, options)
	if errors.Is(err, repolog.ErrNoLog) {
		return newNotFoundError(c.Name)
	} else if err != nil {
		return err
	}
	c.stopCollectionOfSources(ctx, output, report)
	if err := c.printReport(output, report); err != nil || len(report.Problems) == 0 {
		return err
	}
	return withExitCode(exitcode.CheckFailed, fmt.Errorf("repository %s is damaged", c.Name))
}

// stopCollectionOfSources is the only write of verify. It warns of a failure, since the credentials may be read-only.
func (c *verifyCommand) stopCollectionOfSources(ctx context.Context, output *console, report verify.Report) {
	if len(report.UncheckedLinks) == 0 {
		return
	}
	store, err := s3store.Open(ctx, c.completeOptions(s3store.Options{}))
	if err == nil {
		err = repository.StoreLinks(ctx, store, report.UncheckedLinks...)
	}
	if err != nil {
		_, _ = fmt.Fprintf(output.Stderr, "packlog: collection may still delete the packs that %s has inherited: %v\n", report.Repository, err)
	}
}

func (c *verifyCommand) getOptions(bucket *node.Node) verify.Options {
	return verify.Options{Store: bucket.Store, Logs: bucket.Logs, Objects: bucket.Objects, Quick: c.Quick, DetectsCorruption: true}
}

func (c *verifyCommand) printReport(output *console, report verify.Report) error {
	if c.JSON {
		return output.printJSON(report)
	}
	for _, problem := range report.Problems {
		if c.Prefix != nil {
			problem.Kind = fmt.Sprint(report.Repository, ": ", problem.Kind)
		}
		if err := output.printf("%s %s: %s\n", problem.Kind, problem.Subject, problem.Message); err != nil {
			return err
		}
	}
	if len(report.Problems) > 0 {
		return nil
	}
	if c.Quick {
		return output.printf("%s: ok (%s, %d slots, %d packs that were not read)\n", report.Repository, report.Status, report.Slot, report.PackCount)
	}
	return output.printf("%s: ok (%s, %d slots, %d checkpoints, %d packs, %d refs, %d objects of which %d reachable, %d LFS objects)\n",
		report.Repository, report.Status, report.Slot, report.CheckpointCount, report.PackCount, report.RefCount,
		report.ObjectCount, report.ReachableObjectCount, report.LFSObjectCount)
}
