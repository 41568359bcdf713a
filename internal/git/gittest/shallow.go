package gittest

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/pktline"
)

// RemoveUnreachableShallowLines corrects the response of git upload-pack to request. With deepen-since or deepen-not,
// git also announces shallow commits that are reachable only through another one, and therefore absent from its pack.
func (g Git) RemoveUnreachableShallowLines(t testing.TB, request, response []byte) []byte {
	announced, unshallowed := listPacketArguments(response, "shallow"), listPacketArguments(response, "unshallow")
	if len(announced) == 0 || len(listPacketArguments(request, "deepen")) > 0 {
		return response
	}
	shallow := slices.DeleteFunc(slices.Concat(announced, listPacketArguments(request, "shallow")), func(id string) bool { return slices.Contains(unshallowed, id) })
	shallowFile := filepath.Join(t.TempDir(), "shallow")
	assert.NoError(t, os.WriteFile(shallowFile, []byte(strings.Join(shallow, "\n")+"\n"), 0o600))
	roots := slices.Concat(listPacketArguments(request, "want"), unshallowed)
	reachable, stderr, err := g.TryRun(t, strings.Join(roots, "\n")+"\n", "--shallow-file", shallowFile, "rev-list", "--stdin")
	assert.NoError(t, err, stderr)
	for _, id := range announced {
		if !strings.Contains(reachable, id) {
			response = bytes.Replace(response, pktline.AppendPacket(nil, "shallow "+id), nil, 1)
		}
	}
	return response
}

// listPacketArguments returns the second word of each packet of stream whose first word is keyword.
func listPacketArguments(stream []byte, keyword string) (arguments []string) {
	for packets := pktline.NewReader(bytes.NewReader(stream)); ; {
		_, line, err := packets.ReadLine()
		if err != nil {
			return arguments
		}
		if rest, found := strings.CutPrefix(line, keyword+" "); found {
			argument, _, _ := strings.Cut(rest, " ")
			arguments = append(arguments, argument)
		}
	}
}
