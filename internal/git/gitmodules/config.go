package gitmodules

import (
	"iter"
	"strings"
)

// whitespace is git's isspace, without the line feed.
const whitespace = " \t\r"

// parser reads git's configuration syntax. It must agree with git on every
// input, or a crafted file could hide a value from the check.
type parser struct {
	rest string
	// lengthAtEOF is the length of rest before the first byte that git takes for EOF, or 0.
	lengthAtEOF int
}

var signedCharReplacer = strings.NewReplacer("\r\n", "\n", "\r\xff", "\r")

// newParsers returns a parser for each way in which git reads the blob text. Where char is
// signed, git takes the byte 0xFF for EOF: it drops one that follows a carriage return, and
// otherwise reads a line feed and sets a flag, which only some states of its parser test.
func newParsers(text string) []parser {
	parsers := []parser{{rest: strings.ReplaceAll(strings.TrimPrefix(text, "\ufeff"), "\r\n", "\n")}}
	if !strings.Contains(text, "\xff") {
		return parsers
	}
	text = signedCharReplacer.Replace(text)
	beforeEOF, _, _ := strings.Cut(text, "\xff")
	return append(parsers, parser{rest: strings.ReplaceAll(text, "\xff", "\n"), lengthAtEOF: len(text) - len(beforeEOF)})
}

// isPastEOF reports whether git now accepts only variables with a key of one letter.
func (p *parser) isPastEOF() bool { return len(p.rest) < p.lengthAtEOF }

// parseVariables yields the full name ("section.subsection.key") and value of
// each variable. Like git, it ends at the first syntax error.
func parseVariables(p parser) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		section, isValid := "", true
		for isValid {
			switch p.rest = strings.TrimLeft(p.rest, whitespace); {
			case p.rest == "":
				return
			case strings.IndexByte("\n#;", p.rest[0]) >= 0:
				p.skipLine()
				isValid = !p.isPastEOF()
			case !p.isPastEOF() && p.skipByte('['):
				section, isValid = p.readSection()
			default:
				var key, value string
				key, value, isValid = p.readVariable()
				isValid = isValid && yield(section+"."+key, value)
			}
		}
	}
}

// readByte returns line feeds after the end of the input.
func (p *parser) readByte() byte {
	if p.rest == "" {
		return '\n'
	}
	value := p.rest[0]
	p.rest = p.rest[1:]
	return value
}

func (p *parser) skipByte(expected byte) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, string(rune(expected)))
	return found
}

func (p *parser) skipLine() { _, p.rest, _ = strings.Cut(p.rest, "\n") }

// readName reads letters, digits and the bytes of punctuation, and returns them in lower case.
func (p *parser) readName(punctuation string) string {
	text := p.rest
	p.rest = strings.TrimLeftFunc(text, func(character rune) bool {
		return isLetter(character) || '0' <= character && character <= '9' || strings.ContainsRune(punctuation, character)
	})
	return strings.ToLower(text[:len(text)-len(p.rest)])
}

func isLetter(character rune) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z'
}

// readSection reads `name]` or `name "subsection"]`.
func (p *parser) readSection() (section string, isValid bool) {
	name := p.readName("-.")
	if p.skipByte(']') {
		return name, name != ""
	}
	text := p.rest
	if p.rest = strings.TrimLeft(text, whitespace); len(p.rest) == len(text) || !p.skipByte('"') {
		return "", false
	}
	var subsection []byte
	for !p.skipByte('"') {
		p.skipByte('\\')
		character := p.readByte()
		if character == '\n' {
			return "", false
		}
		subsection = append(subsection, character)
	}
	return name + "." + string(subsection), p.skipByte(']')
}

func (p *parser) readVariable() (key, value string, isValid bool) {
	if key = p.readName("-"); key == "" || !isLetter(rune(key[0])) || p.isPastEOF() && len(key) > 1 {
		return "", "", false
	}
	p.rest = strings.TrimLeft(p.rest, " \t")
	if separator := p.readByte(); separator != '=' {
		return key, "", separator == '\n'
	}
	value, isValid = p.readValue()
	return key, value, isValid
}

var escapeSequences = map[byte]string{'\n': "", 't': "\t", 'b': "\b", 'n': "\n", '\\': `\`, '"': `"`}

func (p *parser) readValue() (string, bool) {
	var value []byte
	// trimmedLength excludes the unquoted whitespace at the end of value.
	trimmedLength, isQuoted := 0, false
	for {
		switch character := p.readByte(); {
		case character == '\n':
			return string(value[:trimmedLength]), !isQuoted
		case !isQuoted && (character == '#' || character == ';'):
			p.skipLine()
			return string(value[:trimmedLength]), true
		case !isQuoted && strings.IndexByte(whitespace, character) >= 0:
			if len(value) > 0 {
				value = append(value, character)
			}
			continue
		case character == '"':
			isQuoted = !isQuoted
		case character == '\\':
			replacement, isKnown := escapeSequences[p.readByte()]
			if !isKnown {
				return "", false
			}
			value = append(value, replacement...)
		default:
			value = append(value, character)
		}
		trimmedLength = len(value)
	}
}
