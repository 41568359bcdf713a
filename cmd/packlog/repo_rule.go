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
	RequireCheck []string      `placeholder:"CHECK" help:"Accept only commits for which refs/checks/COMMIT/CHECK exists."`
	ExpireAfter  time.Duration `placeholder:"DURATION" help:"Delete each matching ref after this time without an update."`
	Remove       bool          `help:"Remove the pattern's rule instead."`
}

func (*repoSetRuleCommand) Help() string {
	return `The rule replaces an earlier one with the same pattern.

Examples:

	packlog repo set-rule acme/app main --require-check ci
	packlog repo set-rule acme/app 'agent/*' --expire-after 7d`
}

func (c *repoSetRuleCommand) Run(ctx context.Context, output *console) error {
	if c.Remove != (len(c.RequireCheck) == 0 && c.ExpireAfter == 0) {
		return withExitCode(exitcode.Usage, errors.New("expected either --remove, or at least one of --require-check and --expire-after"))
	}
	rule := repostate.RefRule{Pattern: c.Pattern, RequiredChecks: c.RequireCheck, ExpireAfterSeconds: int64(math.Ceil(c.ExpireAfter.Seconds()))}
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Configure(ctx, c.Actor, c.Name, repoadmin.Changes{RefRules: []repostate.RefRule{rule}})
	})
}
