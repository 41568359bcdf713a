package main

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// command is a leaf of commandLine. SIGINT and SIGTERM cancel ctx.
type command interface {
	Run(ctx context.Context, output *console) error
}

// commandFunc is a command without flags.
type commandFunc func(output *console) error

func (f commandFunc) Run(_ context.Context, output *console) error { return f(output) }

func newParser(output *console) *kong.Kong {
	return kong.Must(&commandLine{},
		kong.Name("packlog"),
		kong.Description(description),
		kong.Writers(output.Stdout, output.Stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 120}),
		kong.PostBuild(assignEnvironmentVariables),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
		withParser("number", parseDecimal[int]),
		withParser("number", parseDecimal[int64]),
		withParser("number", parseDecimal[uint64]),
		withParser("duration", parseDuration),
		withParser("repository name", reponame.Parse),
	)
}

// parseCommand runs the steps of Kong.Parse without its hooks. Those, like
// Context.Run and Context.Validate from kong 1.16 on, look methods up by name,
// which makes the linker keep every exported method of every dependency. See
// journal/server-runtime.md.
func parseCommand(parser *kong.Kong, arguments []string) (command, error) {
	parsed, err := kong.Trace(parser, arguments)
	switch {
	case err != nil:
		return nil, err
	case parsed.Error != nil:
		return nil, parsed.Error
	case len(arguments) == 0 || hasFlag(parsed, "help"):
		return commandFunc(func(*console) error { return parsed.PrintUsage(false) }), nil
	case hasFlag(parsed, "version"):
		return &versionCommand{}, nil
	}
	for _, step := range []func(*kong.Context) error{
		(*kong.Context).Reset, addConfigResolver, addNegationResolver, (*kong.Context).Resolve, applyValues, (*kong.Context).Validate, checkPositiveFlags,
		checkListFlags, applyTokenPrecedence, applyPrunePrecedence, ignoreServerLimits, ignoreServerSettings, splitPatternVariables, checkSelectorFlags,
	} {
		if err := step(parsed); err != nil {
			return nil, err
		}
	}
	selected, isCommand := reflect.TypeAssert[command](parsed.Selected().Target.Addr())
	if !isCommand {
		return nil, fmt.Errorf("%q is not a command", parsed.Command())
	}
	return selected, nil
}

// hasFlag reports whether the command line has the flag name. A key of the config file does not count.
func hasFlag(parsed *kong.Context, name string) bool {
	return slices.ContainsFunc(parsed.Flags(), func(flag *kong.Flag) bool { return flag.Name == name && countOccurrences(parsed, flag) > 0 })
}

func applyValues(parsed *kong.Context) error {
	_, err := parsed.Apply()
	return err
}
