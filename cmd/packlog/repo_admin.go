package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var exitCodeByVerdict = map[repostate.VerdictCode]int{repostate.Invalid: exitcode.Usage, repostate.NotFound: exitcode.NotFound}

// adminFlags is embedded by the repo commands.
type adminFlags struct {
	storeFlags
	outputFlags
	Actor string `default:"cli" help:"Name that the log records for the change."`
}

// runWithAdmin opens the bucket for run, and gives a rejection its exit code.
func (f *adminFlags) runWithAdmin(ctx context.Context, run func(*repoadmin.Service) error) error {
	opened, err := f.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer opened.Close()
	return withRejectionExitCode(run(opened.Admin))
}

func withRejectionExitCode(err error) error {
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found {
		return withExitCode(cmp.Or(exitCodeByVerdict[rejection.Verdict.Code], exitcode.Conflict), err)
	}
	return err
}

// runAndDescribe is runWithAdmin for a command whose result is a repository.
func (f *adminFlags) runAndDescribe(ctx context.Context, output *console, run func(*repoadmin.Service) (*repoadmin.Description, error)) error {
	return f.runWithAdmin(ctx, func(admin *repoadmin.Service) error {
		description, err := run(admin)
		if err != nil {
			return err
		}
		return f.printResult(output, description, "%s", formatDescription(description))
	})
}

func formatDescription(description *repoadmin.Description) string {
	var text strings.Builder
	addField := func(label string, value any) {
		if formatted := fmt.Sprint(value); formatted != "" {
			fmt.Fprintf(&text, "%-16s%s\n", label, formatted)
		}
	}
	addField("name", description.Name)
	addField("status", description.Status)
	addField("rename target", description.RenameTarget)
	addField("default branch", description.DefaultBranch)
	addField("object format", description.ObjectFormat)
	addField("protected refs", strings.Join(description.ProtectedRefs, " "))
	for _, rule := range description.RefRules {
		addField("rule", rule)
	}
	addField("missing LFS", description.MissingLFSObjects)
	addField("refs", description.RefCount)
	addField("packs", description.PackCount)
	addField("size", humanize.IBytes(uint64(description.Size)))
	addField("unoptimized", humanize.IBytes(uint64(description.UnoptimizedSize)))
	if count := description.UnpromotedUpdates; count != nil {
		addField("unpromoted", fmt.Sprint(*count, " updates"))
	}
	addField("owned", formatByteCount(description.OwnedBytes)+", Git LFS "+formatByteCount(description.LFSBytes))
	addField("shared", formatByteCount(description.SharedBytes)+", Git LFS "+formatByteCount(description.SharedLFSBytes))
	addField("slot", description.Slot)
	addField("created", description.CreatedAt.Format(time.RFC3339))
	addField("forked from", description.ForkedFrom)
	addField("renamed from", description.RenamedFrom)
	return text.String()
}
