package grep

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumedComparisonEqualsPackageRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	concatenateRandom := func(maxCount int, parts ...string) (text string) {
		for range random.IntN(maxCount + 1) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	countsByResult := map[bool]int{}
	for range 20_000 {
		pattern := concatenateRandom(6, "a", "b", "k", "é", ".", `\w`, `[^a]`, `\x{FFFD}`, `\b`, `\B`, "^", "$", "(?m)", "(?s)", "|", "*", "+?", "?", "{2}", "(a|bk)", "()", `[^\s\S]`)
		matcher, err := Compile(pattern, Options{IgnoresCase: random.IntN(2) == 0})
		if err != nil {
			continue
		}
		line := []byte(concatenateRandom(8, "a", "a", "A", "b", "k", "\u212a", " ", "\r", "é", "É", "\xff", "\xc3", "\xa9"))
		var isMatch, isDecided bool
		for progress := LineProgress(""); !isDecided; {
			scanner := newLineScanner(matcher.program, line, progress)
			isMatch, isDecided = scanner.scanBytes(1 + random.IntN(3))
			progress = scanner.getProgress()
		}
		require.Equal(t, matcher.expression.Match(line), isMatch, "pattern %q, line %q", matcher.expression, line)
		countsByResult[isMatch]++
	}
	require.Greater(t, min(countsByResult[false], countsByResult[true]), 3000)
}

func TestInvalidProgressRestartsTheLine(t *testing.T) {
	matcher, err := Compile("ab", Options{})
	require.NoError(t, err)
	for _, progress := range []LineProgress{"!", "fw", "////////////////"} {
		isMatch, _ := newLineScanner(matcher.program, []byte("ab"), progress).scanBytes(3)
		require.True(t, isMatch, progress)
	}
}
