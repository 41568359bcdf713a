package repogen

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

var words = strings.Fields(`account address batch buffer cache channel client column config context count cursor
	database deadline digest encoder entry error event field filter format graph handler header index input item job
	key label length limit listener lock logger manager message metric model name node offset option output owner page
	parser path policy pool query queue range reader record request response result route row rule sample schema
	segment series server session shard size snapshot source state status stream table target task timer token type
	update user value version window worker writer`)

// lineTemplates are lines of source code; each '$' stands for an identifier.
var lineTemplates = []string{
	"", "", "}", "\t}", "\t}", "\t\t}", "\tif err != nil {", "\t\treturn nil, err", "\treturn nil",
	"func ($ *$) $(ctx context.Context, $ $) error {", "\t$, err := $.$(ctx, $)", "\tif $.$ == nil {",
	"\tfor _, $ := range $.$ {", "\t\t$ = append($, $.$)", "\t$ := make(map[string]$, len($))",
	"\t\treturn fmt.Errorf(\"invalid $: %w\", err)", "// $ returns the $ of the given $.", "\tdefer $.Close()",
	"type $ struct {", "\t$ []*$", "\t\t$: $.$,", "\trequire.Equal(t, $, $.$())", "\tcase $.$:",
}

const identifiersPerFile = 24

// contentSource generates file contents with the compression ratio of source code, about 4:1.
type contentSource struct {
	*rand.Rand
}

func newContentSource(seed, stream uint64) contentSource {
	return contentSource{rand.New(rand.NewPCG(seed, stream))}
}

func (s contentSource) pickWord() string { return words[s.IntN(len(words))] }

// pickSize returns a log-normally distributed size with the given median.
func (s contentSource) pickSize(median int) int {
	return int(float64(median) * math.Exp(min(s.NormFloat64(), 3)))
}

// generateText returns about size bytes of lines. A random constant makes every result unique.
func (s contentSource) generateText(size int) []byte {
	var identifiers [identifiersPerFile][2]string
	for i := range identifiers {
		identifiers[i] = [2]string{s.pickWord(), s.pickWord()}
	}
	text := fmt.Appendf(make([]byte, 0, size+128), "const %sID = %#x\n", s.pickWord(), s.Uint64())
	for len(text) < size {
		for _, character := range []byte(lineTemplates[s.IntN(len(lineTemplates))]) {
			if character != '$' {
				text = append(text, character)
				continue
			}
			identifier := identifiers[s.IntN(1+s.IntN(len(identifiers)))]
			text = append(append(append(text, identifier[0]...), '_'), identifier[1]...)
		}
		text = append(text, '\n')
	}
	return text
}

// generateBinary returns size incompressible bytes.
func (s contentSource) generateBinary(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(s.Uint32())
	}
	return data
}

// editText returns a copy of text in which whole lines, at most about maxSize bytes, are replaced.
func (s contentSource) editText(text []byte, maxSize int) []byte {
	inserted := s.generateText(s.IntN(maxSize))
	start := findLineStart(text, s.IntN(max(len(text)-len(inserted), 0)+1))
	end := findLineStart(text, min(start+len(inserted), len(text)))
	return slices.Concat(text[:start], inserted, text[end:])
}

// findLineStart returns the offset of the line of text that holds offset.
func findLineStart(text []byte, offset int) int {
	return bytes.LastIndexByte(text[:offset], '\n') + 1
}

// generateMessage returns a commit message: a subject and up to two lines of body.
func (s contentSource) generateMessage() string {
	var message strings.Builder
	fmt.Fprintf(&message, "Update the %s %s\n\n", s.pickWord(), s.pickWord())
	for range s.IntN(24) {
		message.WriteString(s.pickWord() + " ")
	}
	fmt.Fprintf(&message, "#%d\n", s.Uint32())
	return message.String()
}
