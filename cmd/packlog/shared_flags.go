package main

import (
	"fmt"
	"slices"

	"github.com/alecthomas/kong"
)

// selectorFlagNames are the flags that describe a token in 'token create', and select the target of every other command.
var selectorFlagNames = []string{"ref", "subject", "namespace"}

// subjectRevocationFlagNames are the flags of 'token revoke' that do not apply to a token.
var subjectRevocationFlagNames = []string{"subject", "namespace", "revocation-ttl", "replace"}

// countOccurrences returns how often the command line has flag.
func countOccurrences(parsed *kong.Context, flag *kong.Flag) (count int) {
	for _, element := range parsed.Path {
		if element.Flag == flag && !element.Resolved {
			count++
		}
	}
	return count
}

// applyTokenPrecedence makes the target on the command line of 'token revoke' override the variables and keys for other targets.
func applyTokenPrecedence(parsed *kong.Context) error {
	var overriddenNames []string
	if parsed.Command() == "token revoke <token>" {
		overriddenNames = subjectRevocationFlagNames
	} else if parsed.Command() == "token revoke" && (hasFlag(parsed, "subject") || hasFlag(parsed, "namespace")) {
		overriddenNames = []string{"subject", "namespace"}
	}
	for _, flag := range parsed.Flags() {
		if slices.Contains(overriddenNames, flag.Name) && countOccurrences(parsed, flag) == 0 {
			flag.Target.SetZero()
		}
	}
	return nil
}

// checkSelectorFlags refuses a repeated selector, of which only the last value would apply.
// It reports one that is not on the command line, since its variable or key may be meant for 'token create'.
func checkSelectorFlags(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		if parsed.Command() == "token create" || !slices.Contains(selectorFlagNames, flag.Name) {
			continue
		}
		switch count := countOccurrences(parsed, flag); {
		case count > 1:
			return fmt.Errorf("--%s is given %d times, expected one value: run the command once for each", flag.Name, count)
		case count == 0 && !flag.Target.IsZero():
			_, _ = fmt.Fprintf(parsed.Stderr, "packlog: using --%s=%q from %s or the config file\n", flag.Name, flag.Target.String(), getVariableName(flag.Name))
		}
	}
	return nil
}

// resettableFlagNames are the list flags whose empty value overrides a variable or key with an empty list.
var resettableFlagNames = []string{"trusted-proxy", "verification-key"}

// checkListFlags refuses an empty value of a list flag, as from an unset shell variable, which the parser has dropped.
// It drops none of a flag without a separator.
func checkListFlags(parsed *kong.Context) error {
	for _, element := range parsed.Path {
		flag := element.Flag
		if flag == nil || element.Resolved || !flag.IsSlice() || flag.Tag.Sep == -1 || slices.Contains(resettableFlagNames, flag.Name) {
			continue
		}
		if last := parsed.Args[len(parsed.Args)-len(element.Remainder())-1]; last == "" || last == "--"+flag.Name+"=" {
			return fmt.Errorf("--%s has an empty value", flag.Name)
		}
	}
	return nil
}
