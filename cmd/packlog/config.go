package main

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/alecthomas/kong"

	"github.com/veltrane/packlog/internal/process/textfile"
)

// getConfigurableFlags returns the flags of every command, except --help and --version.
func getConfigurableFlags(application *kong.Application) []*kong.Flag {
	var flags []*kong.Flag
	_ = kong.Visit(application, func(node kong.Visitable, next kong.Next) error {
		if flag, isFlag := node.(*kong.Flag); isFlag && flag.Name != "help" && flag.Name != "version" {
			flags = append(flags, flag)
		}
		return next(nil)
	})
	return flags
}

// assignEnvironmentVariables maps each flag to PACKLOG_<FLAG>. It replaces
// kong.DefaultEnvars, which maps --s3-endpoint to PACKLOG_S_3_ENDPOINT.
func assignEnvironmentVariables(parser *kong.Kong) error {
	for _, flag := range getConfigurableFlags(parser.Model) {
		flag.Envs = []string{getVariableName(flag.Name)}
		flag.Tag.Envs = flag.Envs
	}
	return nil
}

func getVariableName(flagName string) string {
	return "PACKLOG_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// addNegationResolver applies PACKLOG_NO_<FLAG> to each flag that has the form --no-FLAG. It must be the last resolver, so that it overrides the file.
func addNegationResolver(command *kong.Context) error {
	command.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		variable := getVariableName("no-" + flag.Name)
		text, isSet := os.LookupEnv(variable)
		if !isSet || flag.Tag.Negatable == "" {
			return nil, nil
		}
		var isNegated bool
		scanner := kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: text})
		if err := flag.Parse(scanner, reflect.ValueOf(&isNegated).Elem()); err != nil {
			return nil, fmt.Errorf("%s: %w", variable, err)
		}
		if _, isAlsoSet := os.LookupEnv(flag.Envs[0]); isAlsoSet && reflect.Indirect(flag.Target).Bool() == isNegated {
			return nil, fmt.Errorf("%s contradicts %s", variable, flag.Envs[0])
		}
		return !isNegated, nil
	}))
	return nil
}

// addConfigResolver supplies flag values from the file that
// --config names, below the command line and the environment in precedence.
func addConfigResolver(command *kong.Context) error {
	index := slices.IndexFunc(command.Flags(), func(flag *kong.Flag) bool { return flag.Name == "config" })
	path, _ := command.FlagValue(command.Flags()[index]).(string)
	if path == "" {
		return nil
	}
	flags := getConfigurableFlags(command.Model)
	values, err := loadConfigFile(path, flags)
	if err != nil {
		return fmt.Errorf("config file %s: %w", path, err)
	}
	command.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		for _, variable := range flag.Envs {
			if _, isSet := os.LookupEnv(variable); isSet {
				return nil, nil
			}
		}
		value := values[flag.Name]
		if value == nil || isListOfAnotherCommand(value, flag, flags) {
			return nil, nil
		}
		return formatConfigValue(value, flag), nil
	}))
	return nil
}

// isListOfAnotherCommand reports whether value is a list, flag is not repeatable, and one of flags with its name is.
func isListOfAnotherCommand(value any, flag *kong.Flag, flags []*kong.Flag) bool {
	_, isList := value.([]any)
	return isList && !flag.IsSlice() && slices.ContainsFunc(flags, func(other *kong.Flag) bool { return other.Name == flag.Name && other.IsSlice() })
}

// loadConfigFile returns the values of a TOML file by flag name. One file serves
// every command, so a key is valid if it names any of flags.
func loadConfigFile(path string, flags []*kong.Flag) (map[string]any, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var document map[string]any
	if err := toml.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	values := map[string]any{}
	for _, key := range slices.Sorted(maps.Keys(document)) {
		name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		if _, isTable := document[key].(map[string]any); isTable {
			return nil, fmt.Errorf("unexpected table [%s]: keys belong at the top level", key)
		}
		if name == "config" || !slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name }) {
			return nil, fmt.Errorf("unknown key %q: expected the name of a flag, such as store or listen", key)
		}
		if values[name] != nil {
			return nil, fmt.Errorf("key %q is set twice, in different spellings", name)
		}
		values[name] = document[key]
	}
	return values, nil
}

// formatConfigValue returns value as a user would type it on the command line. For a flag without a separator, a list stays a list.
func formatConfigValue(value any, flag *kong.Flag) any {
	list, isList := value.([]any)
	if !isList {
		return fmt.Sprint(value)
	}
	if flag.Tag.Sep == -1 && len(list) > 0 { // An empty list becomes one empty pattern, which is refused.
		return list
	}
	elements := make([]string, len(list))
	for index, element := range list {
		elements[index] = fmt.Sprint(element)
	}
	return kong.JoinEscaped(elements, ',')
}
