package packtest

import (
	"math/rand/v2"
	"slices"
)

var words = []string{
	"func ", "return ", "err", " := ", "nil", "if ", " {\n\t", "\n}\n", "index", "count", "(", ")", ", ", "value", "for ", "range ",
}

// GenerateText returns size bytes that compress about as well as source code.
func GenerateText(random *rand.Rand, size int) []byte {
	text := make([]byte, 0, size+16)
	for len(text) < size {
		text = append(append(text, words[random.IntN(len(words))]...), byte('a'+random.IntN(26)))
	}
	return text[:size]
}

// EditText returns a copy of text in which 40 new bytes replace up to 40 old ones.
func EditText(random *rand.Rand, text []byte) []byte {
	const editSize = 40
	start := random.IntN(len(text) + 1)
	end := min(start+random.IntN(editSize+1), len(text))
	return slices.Concat(text[:start], GenerateText(random, editSize), text[end:])
}
