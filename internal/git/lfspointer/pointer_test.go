package lfspointer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestParseOID(t *testing.T) {
	oid := strings.Repeat("a1", 32)
	pointer := "version https://git-lfs.github.com/spec/v1\noid sha256:" + oid + "\nsize 10\n"
	for content, expected := range map[string]string{
		pointer:                    oid,
		strings.TrimSpace(pointer): oid,
		strings.ReplaceAll(pointer, "\n", "\r\n"):                                               oid,
		strings.Replace(pointer, "oid", "ext-0-zip sha256:"+strings.Repeat("b", 64)+"\noid", 1): oid,
		strings.Replace(pointer, "size 10", "size 0", 1):                                        "",
		"An example:\n" + pointer:                                                               "",
		pointer + "more text\n":                                                                 "",
		pointer + strings.Repeat("\n", MaxSize):                                                 "",
	} {
		assert.Equal(t, expected, ParseOID([]byte(content)), content)
	}
}
