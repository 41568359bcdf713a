package main

import (
	"context"
	"errors"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/mergequeue"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

type queueCommand struct {
	Add    queueAddCommand    `cmd:"" help:"Land a source once CI has tested the result."`
	List   queueListCommand   `cmd:"" help:"List the open entries, in the order in which they land."`
	Show   queueShowCommand   `cmd:"" help:"Show an open or an ended entry."`
	Cancel queueCancelCommand `cmd:"" help:"Cancel an open entry."`
}

func (*queueCommand) Help() string {
	return `These commands work on the bucket directly, and need no running instance.

Examples:

	packlog repo set-rule acme/app main --require-check ci --merge-queue
	packlog queue add acme/app main agent-7/fix --method squash --delete-source
	packlog queue list acme/app --json`
}

// runWithRepository opens the bucket for run, and gives a rejection its exit code.
func (a *nameArgument) runWithRepository(ctx context.Context, run func(*node.Node, *repository.Repository) error) error {
	opened, err := a.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer opened.Close()
	return withRejectionExitCode(run(opened, opened.Repositories.Open(a.Name)))
}

func (a *nameArgument) printEntries(output *console, err error, entries ...logevent.QueueEntry) error {
	for index := 0; err == nil && index < len(entries); index++ {
		err = a.printResult(output, entries[index], "%s\n", entries[index].FormatText())
	}
	return err
}

type queueAddCommand struct {
	nameArgument
	Ref          string `arg:"" help:"Branch with a merge queue."`
	Source       string `arg:"" help:"REVISION, or NAMESPACE/NAME:REVISION for a fork."`
	Method       string `default:"merge" help:"As in a merge call: merge, squash, rebase, fast_forward or revert."`
	Message      string `help:"Message of the new commit. The default names the source and the branch."`
	DeleteSource bool   `help:"Delete the branch of the source when the entry lands."`
}

func (c *queueAddCommand) Run(ctx context.Context, output *console) error {
	request := merge.Request{Actor: c.Actor, Ref: refname.Qualify(c.Ref), Message: strings.TrimSpace(c.Message)}
	sourceName, revision := c.Name, c.Source
	var methodErr, sourceErr error
	request.Method, methodErr = merge.ParseMethod(c.Method, request.Message != "")
	if fork, forkRevision, isInFork := strings.Cut(c.Source, ":"); isInFork {
		sourceName, sourceErr = reponame.Parse(fork)
		revision = forkRevision
	}
	if revision == "" {
		sourceErr = errors.New("the source has no revision: expected a branch, a tag or a commit ID")
	}
	if err := errors.Join(methodErr, sourceErr); err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	if c.DeleteSource {
		request.AuthorizeDeletion = func(string) error { return nil }
	}
	return c.runWithRepository(ctx, func(opened *node.Node, repo *repository.Repository) error {
		request.Sources = []merge.Source{{Repository: opened.Repositories.Open(sourceName), Revision: revision}}
		entry, err := opened.Queues.AddEntry(ctx, repo, request)
		return c.printEntries(output, err, entry)
	})
}

type queueListCommand struct {
	nameArgument
	Ref string `arg:"" optional:"" help:"Branch. The default is every branch."`
}

func (c *queueListCommand) Run(ctx context.Context, output *console) error {
	c.isReadOnly = true
	return c.runWithRepository(ctx, func(_ *node.Node, repo *repository.Repository) error {
		state, err := repoadmin.LoadExisting(ctx, repo)
		if err != nil {
			return err
		}
		entries, err := mergequeue.ListEntries(ctx, repo, state, refname.Qualify(c.Ref))
		return c.printEntries(output, err, entries...)
	})
}

// entryArguments is embedded by the commands that take one entry.
type entryArguments struct {
	nameArgument
	ID string `arg:"" help:"ID of the entry."`
}

type queueShowCommand struct{ entryArguments }

func (c *queueShowCommand) Run(ctx context.Context, output *console) error {
	c.isReadOnly = true
	return c.runWithRepository(ctx, func(_ *node.Node, repo *repository.Repository) error {
		id, err := mergequeue.ParseEntryID(repo, c.ID)
		if err != nil {
			return err
		}
		state, err := repoadmin.LoadExisting(ctx, repo)
		if err != nil {
			return err
		}
		entry, err := mergequeue.GetEntry(ctx, repo, state, id)
		return c.printEntries(output, err, entry)
	})
}

type queueCancelCommand struct{ entryArguments }

func (c *queueCancelCommand) Run(ctx context.Context, output *console) error {
	return c.runWithRepository(ctx, func(opened *node.Node, repo *repository.Repository) error {
		id, err := mergequeue.ParseEntryID(repo, c.ID)
		if err != nil {
			return err
		}
		entry, err := opened.Queues.CancelEntry(ctx, repo, mergequeue.Cancellation{Actor: c.Actor, ID: id})
		return c.printEntries(output, err, entry)
	})
}
