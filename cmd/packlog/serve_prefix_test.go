package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLongStorePrefixRequiresManifestsInBodies(t *testing.T) {
	command := serveCommand{storeFlags: storeFlags{ManifestInKey: true}}
	command.Store = "s3://bucket/" + strings.Repeat("a", maxStorePrefixLength-1)
	assert.NoError(t, command.checkStorePrefix())
	command.Store += "a"
	assert.ErrorContains(t, command.checkStorePrefix(), "--no-manifest-in-key")
	command.ManifestInKey = false
	assert.NoError(t, command.checkStorePrefix())
}
