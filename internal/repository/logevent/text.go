package logevent

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
)

const abbreviatedIDLength = 12

// FormatText returns a line for the event, and an indented line for each of its
// settings, ref updates, merges, queue entries, checks and push options.
func (e *Event) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "slot %d  %s  %s  %s", e.Slot, e.Time.Format(time.RFC3339), quoteIfUnsafe(e.Actor), e.Kind)
	if e.Reason != "" {
		fmt.Fprintf(&text, "  %s: %s", e.Verdict, quoteIfUnsafe(e.Reason))
	}
	text.WriteByte('\n')
	e.appendSettings(&text)
	for _, update := range e.Updates {
		fmt.Fprintf(&text, "    %s  %s\n", quoteIfUnsafe(update.Ref), update.describeChange())
	}
	for _, merge := range e.Merges {
		verb := "merge"
		if merge.Reverted {
			verb = "revert"
		}
		fmt.Fprintf(&text, "    %s %s  %s  %s\n", verb, merge.ID[:abbreviatedIDLength], quoteIfUnsafe(merge.Actor), quoteIfUnsafe(cmp.Or(merge.Source, merge.SourceID)))
	}
	for _, entry := range e.Queue {
		fmt.Fprintf(&text, "    queue %s\n", entry.FormatText())
	}
	if e.Check != nil {
		fmt.Fprintf(&text, "    %s\n", e.Check.FormatText())
	}
	for _, option := range e.PushOptions {
		fmt.Fprintf(&text, "    option %s\n", quoteIfUnsafe(option))
	}
	return text.String()
}

func (c *SettingsChange) appendSettings(text *strings.Builder) {
	appendSetting := func(label string, values ...string) {
		for _, value := range values {
			if value != "" {
				fmt.Fprintf(text, "    %s %s\n", label, quoteIfUnsafe(value))
			}
		}
	}
	appendSetting("forked from", string(c.ForkedFrom))
	appendSetting("renamed from", string(c.RenamedFrom))
	appendSetting("rename target", string(c.RenameTarget))
	appendSetting("default branch", c.DefaultBranch)
	appendSetting("protect", c.Protect...)
	appendSetting("unprotect", c.Unprotect...)
	appendSetting("missing LFS objects", c.MissingLFSObjects)
	for _, rule := range c.RefRules {
		appendSetting("rule", rule.String())
	}
}

func (u RefUpdate) describeChange() string {
	oldID, newID := u.Old[:abbreviatedIDLength], u.New[:abbreviatedIDLength]
	switch {
	case strings.Trim(u.New, "0") == "":
		return "deleted, was " + oldID
	case strings.Trim(u.Old, "0") == "":
		return "created at " + newID
	case u.Forced:
		return oldID + "..." + newID + " (forced)"
	default:
		return oldID + ".." + newID
	}
}

// quoteIfUnsafe keeps text that a client chose from forging lines or controlling the terminal.
func quoteIfUnsafe(text string) string {
	if text == "" || strings.ContainsFunc(text, func(char rune) bool { return char == unicode.ReplacementChar || !unicode.IsPrint(char) }) {
		return strconv.Quote(text)
	}
	return text
}
