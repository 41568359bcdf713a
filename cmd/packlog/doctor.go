package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/maintenance/doctor"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

type doctorCommand struct {
	storeFlags
	durabilityFlags
	outputFlags
}

func (*doctorCommand) Help() string {
	return `Writes and deletes about 17 MiB under probe/. The exit code is 5 if a check fails.

Examples:

	packlog doctor --store s3://bucket/git
	packlog doctor --store s3://bucket --s3-endpoint http://127.0.0.1:9000 --json`
}

func (c *doctorCommand) Run(ctx context.Context, output *console) error {
	store, err := s3store.Open(ctx, c.completeOptions(s3store.Options{DisableHedging: true, DisableGuard: true}))
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	findings := doctor.Examine(ctx, store, c.StoreIsDurable)
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := c.printResult(output, map[string]any{"checks": findings}, "%s", formatFindings(findings)); err != nil {
		return err
	}
	return withExitCode(exitcode.CheckFailed, doctor.CheckFindings(findings))
}

func formatFindings(findings []doctor.Finding) string {
	var text strings.Builder
	for _, finding := range findings {
		fmt.Fprintln(&text, strings.TrimSpace(fmt.Sprintf("%-8s %-19s %s", finding.Status, finding.Check, finding.Detail)))
		if finding.Fix != "" {
			fmt.Fprintf(&text, "%-8s fix: %s\n", "", finding.Fix)
		}
	}
	return text.String()
}
