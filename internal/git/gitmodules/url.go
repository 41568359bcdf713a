package gitmodules

import (
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

var (
	// curlURL captures the URL that git would pass to curl.
	curlURL = regexp.MustCompile(`(?s)^(?:(?:https?|ftps?)::(.*)|((?:https?|ftps?)://.*))`)
	// urlComponents captures the host with its port, and the path.
	urlComponents = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://(?:[^@/?#]*@)?([^/?#]*)/?([^?#]*)`)
	validHost     = regexp.MustCompile(`^[\w.\[\]-][\w.\[\]:-]*$`)
)

// isInvalidCurlURL reports whether git would pass value to curl, and cannot normalize
// it. The rules differ from those of url.Parse in both directions.
func isInvalidCurlURL(value string) bool {
	match := curlURL.FindStringSubmatch(value)
	if match == nil {
		return false
	}
	_, escapeErr := url.PathUnescape(value)
	match = urlComponents.FindStringSubmatch(match[1] + match[2])
	return escapeErr != nil || match == nil || !isValidHostAndPort(match[1]) || escapesRootDirectory(match[2])
}

func isValidHostAndPort(address string) bool {
	separator := strings.LastIndexAny(address, ":]")
	if separator < 0 || address[separator] == ']' {
		return validHost.MatchString(address)
	}
	port, err := strconv.ParseUint(address[separator+1:], 10, 16)
	return validHost.MatchString(address[:separator]) && (separator == len(address)-1 || err == nil && port > 0)
}

// escapesRootDirectory requires that the percent escapes of path are valid.
func escapesRootDirectory(path string) bool {
	depth := 0
	for segment := range strings.SplitSeq(path, "/") {
		switch decoded, _ := url.PathUnescape(segment); decoded {
		case ".":
		case "..":
			if depth--; depth < 0 {
				return true
			}
		default:
			depth++
		}
	}
	return false
}
