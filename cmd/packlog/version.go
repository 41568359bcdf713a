package main

import "runtime/debug"

// version is set in a release build with -ldflags "-X main.version=VERSION".
var version string

func getVersion() string {
	if version != "" {
		return version
	}
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
