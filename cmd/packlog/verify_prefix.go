package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// verifyPrefix checks every name under --prefix, also the deleted and renamed ones. One failure does not stop it.
func (c *verifyCommand) verifyPrefix(ctx context.Context, bucket *node.Node, output *console) error {
	var mutex sync.Mutex
	var checkedCount, damagedCount, failedCount int
	var group errgroup.Group
	group.SetLimit(c.Concurrency)
	query := namescan.Query{Prefixes: []string{strings.ToLower(strings.TrimLeft(*c.Prefix, "/"))}, Limit: objstore.MaxPageKeys}
	for name, err := range namescan.ScanNames(ctx, objstore.ConfirmListings(bucket.Store), query) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error {
			report, err := verify.Check(ctx, name, c.getOptions(bucket))
			if errors.Is(err, repolog.ErrNoLog) {
				return nil
			} else if err != nil && ctx.Err() != nil {
				return ctx.Err()
			}
			mutex.Lock()
			defer mutex.Unlock()
			if checkedCount++; err != nil {
				failedCount++
				_, err = fmt.Fprintf(output.Stderr, "packlog: %s: %v\n", name, err)
				return err
			}
			c.stopCollectionOfSources(ctx, output, report)
			damagedCount += min(len(report.Problems), 1)
			return c.printReport(output, report)
		})
	}
	switch err := group.Wait(); {
	case err != nil:
		return err
	case damagedCount > 0:
		return withExitCode(exitcode.CheckFailed, fmt.Errorf("%d of %d repositories are damaged, and %d could not be checked", damagedCount, checkedCount, failedCount))
	case failedCount > 0:
		return fmt.Errorf("%d of %d repositories could not be checked", failedCount, checkedCount)
	case checkedCount == 0:
		return withExitCode(exitcode.NotFound, fmt.Errorf("no repository has the prefix %q", *c.Prefix))
	}
	return nil
}
