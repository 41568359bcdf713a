package main

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

type repoSetRuleCommand struct {
	nameArgument
	Pattern      string        `arg:"" help:"Branch or full ref name, in which * stands for any text."`
	RequireCheck []string      `placeholder:"CHECK" help:"Accept only commits that have passed this check."`
	MergeQueue   bool          `help:"Give each matching branch a merge queue. Needs --require-check."`
	CheckTimeout time.Duration `placeholder:"DURATION" help:"Fail the first entry of the merge queue after this time without a result. The default is 1h."`
	ExpireAfter  time.Duration `placeholder:"DURATION" help:"Delete each matching ref after this time without an update."`
	Remove       bool          `help:"Remove the pattern's rule instead."`
}

func (*repoSetRuleCommand) Help() string {
	return `The rule replaces an earlier one with the same pattern.

Examples:

	packlog repo set-rule acme/app main --require-check ci --merge-queue
	packlog repo set-rule acme/app 'agent/*' --expire-after 7d`
}

func (c *repoSetRuleCommand) Run(ctx context.Context, output *console) error {
	if c.Remove != (len(c.RequireCheck) == 0 && c.ExpireAfter == 0 && !c.MergeQueue) {
		return withExitCode(exitcode.Usage, errors.New("expected either --remove, or at least one of --require-check and --expire-after"))
	}
	rule := repostate.RefRule{
		Pattern: c.Pattern, RequiredChecks: c.RequireCheck, ExpireAfterSeconds: int64(math.Ceil(c.ExpireAfter.Seconds())),
		MergeQueue: c.MergeQueue, CheckTimeoutSeconds: int64(math.Ceil(c.CheckTimeout.Seconds())),
	}
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Configure(ctx, c.Actor, c.Name, repoadmin.Changes{RefRules: []repostate.RefRule{rule}})
	})
}
