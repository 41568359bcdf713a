package main

import (
	"encoding/json"
	"fmt"
	"io"
)

// console holds a command's output streams: results go to Stdout, progress and
// logs to Stderr.
type console struct {
	Stdout, Stderr io.Writer
}

// printf writes a result as text.
func (c *console) printf(format string, arguments ...any) error {
	_, err := fmt.Fprintf(c.Stdout, format, arguments...)
	return err
}

// printJSON writes value as one line of JSON.
func (c *console) printJSON(value any) error {
	encoder := json.NewEncoder(c.Stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// outputFlags is embedded by the commands that print a result.
type outputFlags struct {
	JSON bool `name:"json" help:"Print the result as JSON."`
}

// printResult prints value with --json, and the formatted text otherwise.
func (f *outputFlags) printResult(output *console, value any, format string, arguments ...any) error {
	if f.JSON {
		return output.printJSON(value)
	}
	return output.printf(format, arguments...)
}
