package dsn

import (
	"errors"
	"net/url"
	"regexp"
	"strings"
)

// whitespace is what C's isspace accepts.
const whitespace = " \t\n\v\f\r"

var (
	// pairPattern matches the first keyword=value pair of a string. The value is quoted or bare.
	pairPattern   = regexp.MustCompile(`(?s)^([^=\s\v]*)[\s\v]*=[\s\v]*(?:'((?:[^'\\]|\\.)*)('?)|((?:[^\s\v\\]|\\.?)*))`)
	escapePattern = regexp.MustCompile(`(?s)\\(.?)`)
	// urlPattern splits a URL into its user, password, hosts, database and query. Unlike net/url, libpq allows several hosts.
	urlPattern     = regexp.MustCompile(`(?s)^postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?([^/?]*)(?:/([^?]*))?(?:\?(.*))?$`)
	urlHostPattern = regexp.MustCompile(`(?s)^(?:\[([^\]]+)\]|([^:\[]*))(?::(.*))?$`)

	errMisplacedPassword = errors.New("a host, user, database or option contains what looks like a password; " +
		"separate the parameters with spaces, give each a value, and percent-encode the password in a URL")
)

// parseString returns the parameters of a connection string in either syntax.
func parseString(text string) (parameters, error) {
	if match := urlPattern.FindStringSubmatch(text); match != nil {
		return parseURL(match[1], match[2], match[3], match[4], match[5])
	}
	parsed := parameters{}
	for text = strings.TrimLeft(text, whitespace); text != ""; {
		match := pairPattern.FindStringSubmatchIndex(text)
		if match == nil {
			return nil, errors.New("missing = after a keyword")
		}
		var value string
		switch {
		case match[8] >= 0:
			value = text[match[8]:match[9]]
		case match[6] == match[7]:
			return nil, errors.New("unterminated quoted string")
		default:
			value = text[match[4]:match[5]]
		}
		if err := parsed.set(text[:match[3]], escapePattern.ReplaceAllString(value, "$1")); err != nil {
			return nil, err
		}
		text = strings.TrimLeft(text[match[1]:], whitespace)
	}
	return parsed, nil
}

// parseURL takes the parts of urlPattern, which are percent-encoded.
func parseURL(user, password, hostList, database, query string) (parameters, error) {
	// A password ends at an unescaped "@" or "/", and its rest joins the hosts or the database.
	if strings.Contains(hostList+database, "@") {
		return nil, errMisplacedPassword
	}
	var hosts, ports []string
	for address := range strings.SplitSeq(hostList, ",") {
		match := urlHostPattern.FindStringSubmatch(address)
		if match == nil {
			return nil, errors.New("the URL has a malformed IPv6 address")
		}
		hosts, ports = append(hosts, match[1]+match[2]), append(ports, match[3])
	}
	var pairs [][]string
	for _, pair := range [][]string{
		{"user", user}, {"password", password}, {"host", strings.Join(hosts, ",")}, {"port", strings.Join(ports, ",")}, {"dbname", database},
	} {
		if pair[1] != "" {
			pairs = append(pairs, pair)
		}
	}
	if query != "" {
		for pair := range strings.SplitSeq(strings.TrimSuffix(query, "&"), "&") {
			pairs = append(pairs, strings.Split(pair, "="))
		}
	}
	parsed := parameters{}
	for _, pair := range pairs {
		if len(pair) != 2 {
			return nil, errors.New("a query parameter of the URL does not have exactly one =")
		}
		keyword, keywordErr := url.PathUnescape(pair[0])
		value, valueErr := url.PathUnescape(pair[1])
		if keywordErr != nil || valueErr != nil || strings.Contains(value, "\x00") {
			return nil, errors.New("the URL has invalid percent-encoding")
		}
		if keyword == "ssl" && value == "true" { // JDBC's spelling.
			keyword, value = "sslmode", "require"
		}
		if err := parsed.set(keyword, value); err != nil {
			return nil, err
		}
	}
	return parsed, nil
}
