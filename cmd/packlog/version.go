package main

import (
	"context"
	"runtime/debug"
)

// version is set in a release build with -ldflags "-X main.version=VERSION".
var version string

type versionCommand struct{}

func (*versionCommand) Run(_ context.Context, output *console) error {
	return output.printf("packlog %s\n", getVersion())
}

func getVersion() string {
	if version != "" {
		return version
	}
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
