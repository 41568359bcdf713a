package main

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// listPageSize is the number of repositories that 'repo list' reads at once.
const listPageSize = 500

type repoCommand struct {
	Create               repoCreateCommand           `cmd:"" help:"Create an empty repository."`
	Import               repoImportCommand           `cmd:"" help:"Copy a local repository or a bundle, or catch up with it."`
	Show                 repoShowCommand             `cmd:"" help:"Show a repository's settings and size."`
	List                 repoListCommand             `cmd:"" help:"List repositories."`
	Fork                 repoForkCommand             `cmd:"" help:"Fork a repository without copying its objects."`
	Rename               repoRenameCommand           `cmd:"" help:"Rename a repository, or resume an interrupted rename."`
	Protect              repoProtectCommand          `cmd:"" help:"Make refs refuse deletes and forced updates."`
	SetDefaultBranch     repoSetDefaultBranchCommand `cmd:"" help:"Change the branch that a clone checks out."`
	SetRule              repoSetRuleCommand          `cmd:"" help:"Require checks for refs, or let them expire."`
	SetMissingLFSObjects repoSetMissingLFSCommand    `cmd:"" name:"set-missing-lfs-objects" help:"Reject or allow pushes whose Git LFS objects are missing."`
	Delete               repoDeleteCommand           `cmd:"" help:"Delete a repository. It stays restorable for the retention period."`
	Restore              repoRestoreCommand          `cmd:"" help:"Restore a deleted repository, or one ref."`
}

func (*repoCommand) Help() string {
	return `These commands work on the bucket directly, and need no running instance.

Examples:

	packlog repo create acme/app --default-branch main
	packlog repo fork acme/template acme/task-17 --refs main --json
	packlog repo protect acme/app main 'refs/tags/*'
	packlog repo restore acme/app --ref main --slot 41`
}

// nameArgument is embedded by the commands that take one repository.
type nameArgument struct {
	Name reponame.Name `arg:"" help:"NAMESPACE/NAME."`
	adminFlags
}

// pairArguments is embedded by the commands that take two.
type pairArguments struct {
	From reponame.Name `arg:"" help:"Existing repository."`
	To   reponame.Name `arg:"" help:"Unused name."`
	adminFlags
}

type repoCreateCommand struct {
	nameArgument
	DefaultBranch string `placeholder:"BRANCH" help:"Branch that a clone checks out. By default the first push chooses it."`
	ObjectFormat  string `default:"sha1" enum:"sha1,sha256" help:"Hash algorithm: sha1 or sha256."`
}

func (c *repoCreateCommand) Run(ctx context.Context, output *console) error {
	format, err := object.ParseFormat(c.ObjectFormat)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Create(ctx, c.Actor, c.Name, repoadmin.CreateOptions{DefaultBranch: c.DefaultBranch, Format: format})
	})
}

type repoShowCommand struct{ nameArgument }

func (c *repoShowCommand) Run(ctx context.Context, output *console) error {
	c.isReadOnly = true
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Describe(ctx, c.Name)
	})
}

type repoListCommand struct {
	Prefix string `arg:"" optional:"" help:"Start of NAMESPACE/NAME."`
	adminFlags
}

func (c *repoListCommand) Run(ctx context.Context, output *console) error {
	c.isReadOnly = true
	prefix, err := repoadmin.ParsePrefix(c.Prefix)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	return c.runWithAdmin(ctx, func(admin *repoadmin.Service) error {
		for query := (repoadmin.ListQuery{Prefixes: []string{prefix}, Limit: listPageSize}); ; {
			page, err := admin.List(ctx, query)
			for index := 0; err == nil && index < len(page.Repositories); index++ {
				err = c.printResult(output, page.Repositories[index], "%s\n", page.Repositories[index].Name)
			}
			if query.After = page.Next; err != nil || page.Next == "" {
				return err
			}
		}
	})
}

type repoForkCommand struct {
	pairArguments
	Refs []string `aliases:"ref" sep:"none" placeholder:"PATTERN" help:"Copy only these refs, such as main or refs/tags/*. It hides no object. Repeatable."`
}

func (c *repoForkCommand) Run(ctx context.Context, output *console) error {
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.ForkWithOptions(ctx, c.Actor, c.From, c.To, repoadmin.ForkOptions{RefPatterns: c.Refs})
	})
}

type repoRenameCommand struct{ pairArguments }

func (c *repoRenameCommand) Run(ctx context.Context, output *console) error {
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Rename(ctx, c.Actor, c.From, c.To)
	})
}

type repoProtectCommand struct {
	nameArgument
	Patterns []string `arg:"" help:"Branches or full ref names, in which * stands for any text."`
	Remove   bool     `help:"Remove the patterns instead."`
}

func (c *repoProtectCommand) Run(ctx context.Context, output *console) error {
	changes := repoadmin.Changes{Protect: c.Patterns}
	if c.Remove {
		changes = repoadmin.Changes{Unprotect: c.Patterns}
	}
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Configure(ctx, c.Actor, c.Name, changes)
	})
}

type repoSetDefaultBranchCommand struct {
	nameArgument
	Branch string `arg:"" help:"Branch, which need not exist yet."`
}

func (c *repoSetDefaultBranchCommand) Run(ctx context.Context, output *console) error {
	if c.Branch == "" {
		return withExitCode(exitcode.Usage, errors.New("the branch is empty"))
	}
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Configure(ctx, c.Actor, c.Name, repoadmin.Changes{DefaultBranch: c.Branch})
	})
}

type repoSetMissingLFSCommand struct {
	nameArgument
	Policy string `arg:"" help:"'reject', the default, or 'allow' if the objects are on another server."`
}

func (c *repoSetMissingLFSCommand) Run(ctx context.Context, output *console) error {
	if c.Policy == "" {
		return withExitCode(exitcode.Usage, errors.New("the policy is empty"))
	}
	return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Configure(ctx, c.Actor, c.Name, repoadmin.Changes{MissingLFSObjects: c.Policy})
	})
}

type repoDeleteCommand struct {
	nameArgument
	Yes bool `help:"Confirm the deletion."`
}

func (c *repoDeleteCommand) Run(ctx context.Context, output *console) error {
	if !c.Yes {
		return withExitCode(exitcode.Usage, errors.New("deleting a repository needs --yes"))
	}
	return c.runWithAdmin(ctx, func(admin *repoadmin.Service) error {
		deletion, err := admin.Delete(ctx, c.Actor, c.Name)
		if err != nil {
			return err
		}
		return c.printResult(output, deletion, "deleted %s in slot %d\n", deletion.Name, deletion.Slot)
	})
}

type repoRestoreCommand struct {
	nameArgument
	Ref  string `placeholder:"REF" help:"Restore this branch or full ref name of an existing repository. Needs --slot."`
	Slot uint64 `placeholder:"N" help:"Restore the state after this slot; see 'packlog log'. The default is the state before the deletion."`
}

func (c *repoRestoreCommand) Run(ctx context.Context, output *console) error {
	if c.Ref == "" {
		return c.runAndDescribe(ctx, output, func(admin *repoadmin.Service) (*repoadmin.Description, error) {
			return admin.Restore(ctx, c.Actor, c.Name, repoadmin.RestoreOptions{Slot: c.Slot, IncludesFormerRepositories: true})
		})
	}
	if c.Slot == 0 {
		return withExitCode(exitcode.Usage, errors.New("--ref needs --slot"))
	}
	return c.runWithAdmin(ctx, func(admin *repoadmin.Service) error {
		restored, err := admin.RestoreRef(ctx, c.Actor, c.Name, repoadmin.RestoreRefOptions{Ref: c.Ref, Slot: c.Slot})
		if err != nil {
			return err
		}
		return c.printResult(output, restored, "%s is at %s, and was at %s\n", restored.Ref, restored.New, restored.Old)
	})
}
