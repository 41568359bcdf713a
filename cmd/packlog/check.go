package main

import (
	"context"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/service/checks"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

type checkCommand struct {
	Report checkReportCommand `cmd:"" help:"Set the state of one check of a commit."`
	List   checkListCommand   `cmd:"" help:"List the checks of a commit."`
}

func (*checkCommand) Help() string {
	return `These commands work on the bucket directly, and need no running instance.

Examples:

	packlog check report acme/app $COMMIT ci success --url https://ci.example.com/runs/17
	packlog check list acme/app $COMMIT`
}

// commitArguments is embedded by the commands that take one commit.
type commitArguments struct {
	nameArgument
	Commit string `arg:"" help:"Full ID of the commit."`
}

type checkReportCommand struct {
	commitArguments
	Check       string `arg:"" help:"Name of the check."`
	State       string `arg:"" help:"pending, success or failure."`
	URL         string `name:"url" help:"Link to the details."`
	Description string `help:"Summary of the result."`
}

func (c *checkReportCommand) Run(ctx context.Context, output *console) error {
	return c.runWithRepository(ctx, func(_ *node.Node, repo *repository.Repository) error {
		check := logevent.Check{Commit: c.Commit, Name: c.Check, State: c.State, URL: c.URL, Description: c.Description}
		description, err := checks.Report(ctx, repo, commit.Request{Actor: c.Actor}, check)
		if err != nil {
			return err
		}
		return c.printResult(output, description, "%s\n", description.FormatText())
	})
}

type checkListCommand struct{ commitArguments }

func (c *checkListCommand) Run(ctx context.Context, output *console) error {
	c.isReadOnly = true
	return c.runWithRepository(ctx, func(_ *node.Node, repo *repository.Repository) error {
		state, err := repoadmin.LoadExisting(ctx, repo)
		if err != nil {
			return err
		}
		descriptions, err := checks.List(ctx, repo, state, c.Commit)
		for index := 0; err == nil && index < len(descriptions); index++ {
			err = c.printResult(output, descriptions[index], "%s\n", descriptions[index].FormatText())
		}
		return err
	})
}
