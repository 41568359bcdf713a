package main

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
)

type tokenCommand struct {
	Create tokenCreateCommand `cmd:"" help:"Print a signed, expiring access token."`
	Revoke tokenRevokeCommand `cmd:"" help:"Revoke a token, or every credential of a subject or a namespace."`
}

type tokenCreateCommand struct {
	SigningKey string        `required:"" type:"path" placeholder:"FILE" help:"Private key from 'packlog key generate'."`
	Repository []string      `required:"" sep:"none" placeholder:"PATTERN" help:"Accessible repositories: NAMESPACE/NAME, NAMESPACE/*, or * for all. Repeatable."`
	Scope      auth.Scope    `default:"read" help:"Access level: read, write or admin."`
	Ref        []string      `sep:"none" placeholder:"PATTERN" help:"With --scope=write, the only writable refs, such as refs/heads/agent-7/*. Repeatable."`
	MergeRef   []string      `sep:"none" placeholder:"PATTERN" help:"With --scope=write, refs that only a merge through the API may update. Without --ref, the token can push nothing. Repeatable."`
	Check      []string      `sep:"none" placeholder:"PATTERN" help:"Checks that the token may report, such as ci. Give it only to CI. Repeatable."`
	Subject    string        `default:"token" help:"Actor that the log records for the token's operations."`
	TTL        time.Duration `name:"ttl" default:"1h" positive:"" help:"Time until the token expires."`
	tokenLimitFlags
	outputFlags
}

type tokenLimitFlags struct {
	MaxBlobSize        byteSize `placeholder:"SIZE" positive:"" help:"Inflated size of a new file."`
	MaxPushSize        byteSize `placeholder:"SIZE" positive:"" help:"Size of the pack of one push, commit or merged fork."`
	MaxLFSObjectSize   byteSize `name:"max-lfs-object-size" placeholder:"SIZE" positive:"" help:"Size of a Git LFS object. The default is the lower of --max-blob-size and --max-push-size."`
	MaxRefs            int64    `placeholder:"COUNT" positive:"" help:"Count of the refs in a repository that the token may update, above which it creates none."`
	MaxWritesPerMinute int64    `placeholder:"COUNT" positive:"" help:"Write requests of the subject on each instance."`
	DenyPath           []string `sep:"none" placeholder:"PATTERN" help:"Paths that the token may not change, as in .gitignore, such as .github/workflows or *.pem. Repeatable."`
	DenyCreate         bool     `help:"Forbid creating and forking repositories."`
}

func (f *tokenLimitFlags) getLimits() writelimit.Limits {
	return writelimit.Limits{
		MaxBlobSize: int64(f.MaxBlobSize), MaxPushSize: int64(f.MaxPushSize), MaxLFSObjectSize: int64(f.MaxLFSObjectSize),
		MaxRefCount: f.MaxRefs, MaxWritesPerMinute: f.MaxWritesPerMinute, DeniedPaths: f.DenyPath, DeniesCreation: f.DenyCreate,
	}
}

// ignoreServerLimits takes the limits that share their names with flags of serve only from the command line.
func ignoreServerLimits(parsed *kong.Context) error {
	if create, found := reflect.TypeAssert[*tokenCreateCommand](parsed.Selected().Target.Addr()); found {
		for name, limit := range map[string]*byteSize{"max-push-size": &create.MaxPushSize, "max-lfs-object-size": &create.MaxLFSObjectSize} {
			if !hasFlag(parsed, name) {
				*limit = 0
			}
		}
	}
	return nil
}

// splitPatternVariables splits only a variable at commas. Any other value is one pattern, since a ref or a path may have a comma.
// kong's own splitting would also drop an empty value, so that --ref "$UNSET" would allow every ref.
func splitPatternVariables(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		if parsed.Command() != "token create" || !flag.IsSlice() {
			continue
		}
		if list, isSet := os.LookupEnv(getVariableName(flag.Name)); isSet && !hasFlag(parsed, flag.Name) {
			flag.Target.Set(reflect.ValueOf(auth.SplitPatternList(list)))
			continue
		}
		for _, element := range flag.Target.Seq2() {
			// A list that is taken for one pattern denies none of its members, whereas it grants none in the other flags.
			if pattern := element.String(); flag.Name == "deny-path" && len(auth.SplitPatternList(pattern)) > 1 {
				return fmt.Errorf(`--deny-path %.80q has a comma: repeat the flag for several patterns, or write \, for a comma in a name`, pattern)
			}
		}
	}
	return nil
}

func (*tokenCreateCommand) Help() string {
	return `Examples:

	packlog token create --repository 'acme/*' --scope read --ttl 30d
	packlog token create --repository acme/app --scope write --subject agent-7 --ref 'refs/heads/agent-7/*'`
}

func (c *tokenCreateCommand) Run(_ context.Context, output *console) error {
	key, err := auth.LoadSigningKey(c.SigningKey)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	// A token holds whole seconds. Round up, so that it is valid for at least the TTL.
	expiresAt := time.Now().Add(c.TTL).Add(time.Second - 1).Truncate(time.Second).UTC()
	token, err := auth.SignToken(key, &auth.Grant{
		Subject: c.Subject, Scope: c.Scope, Repositories: c.Repository, IssuedAt: time.Now(), ExpiresAt: expiresAt,
		Refs: c.Ref, MergeRefs: c.MergeRef, Checks: c.Check, Limits: c.getLimits(),
	})
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	return c.printResult(output, map[string]any{"token": token, "expires_at": expiresAt}, "%s\n", token)
}
