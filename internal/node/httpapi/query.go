package httpapi

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// query parses query parameters. It keeps the first error in err, so that a
// handler checks once, after its last call.
type query struct {
	values url.Values
	err    error
}

// newQuery refuses parameters that are repeated or not among names: to ignore
// a mistyped expected_offset would make a conditional append unconditional.
func newQuery(request *http.Request, names ...string) *query {
	parsed := parseQuery(request)
	if request.PathValue("log") != "" {
		names = append(slices.Clip(names), admin.ParameterLogID) // selectLog has applied it.
	}
	for _, name := range slices.Sorted(maps.Keys(parsed.values)) {
		if !slices.Contains(names, name) {
			parsed.recordError("unknown query parameter %q; %s accepts [%s]", name, request.URL.Path, strings.Join(names, ", "))
		} else if len(parsed.values[name]) > 1 {
			parsed.recordError("query parameter %s is repeated", name)
		}
	}
	return parsed
}

func parseQuery(request *http.Request) *query {
	values, err := url.ParseQuery(request.URL.RawQuery)
	parsed := &query{values: values}
	if err != nil {
		parsed.recordError("invalid query string: %v", err)
	}
	return parsed
}

func (q *query) recordError(format string, arguments ...any) {
	if q.err == nil {
		q.err = wire.NewError(wire.CodeMalformed, format, arguments...)
	}
}

func (q *query) has(name string) bool { return q.values.Has(name) }

func (q *query) getString(name string) string { return q.values.Get(name) }

// getUint returns 0 for an absent parameter. Values stay below 2^63, and so
// never collide with wire.AnyOffset.
func (q *query) getUint(name string) uint64 {
	return parseParameter(q, name, "a non-negative integer below 2^63", func(text string) (uint64, error) {
		return strconv.ParseUint(text, 10, 63)
	})
}

// getCursor returns the zero Cursor for an absent parameter.
func (q *query) getCursor(name string) wire.Cursor {
	return parseParameter(q, name, "the cursor of a record, OFFSET:TERM:CLUSTER", func(text string) (cursor wire.Cursor, err error) {
		err = cursor.UnmarshalText([]byte(text))
		return cursor, err
	})
}

// getBool returns false for an absent parameter.
func (q *query) getBool(name string) bool {
	return parseParameter(q, name, "true or false", strconv.ParseBool)
}

// getDuration returns 0 for an absent parameter. Any other value is positive.
func (q *query) getDuration(name string) time.Duration {
	return parseParameter(q, name, "a positive duration such as 500ms or 5s", func(text string) (time.Duration, error) {
		duration, err := units.ParseDuration(text)
		if err == nil && duration <= 0 {
			err = strconv.ErrRange
		}
		return duration, err
	})
}

func parseParameter[T any](q *query, name, expected string, parse func(string) (T, error)) (value T) {
	if !q.has(name) {
		return value
	}
	value, err := parse(q.getString(name))
	if err != nil {
		q.recordError("query parameter %s is %q, expected %s", name, q.getString(name), expected)
	}
	return value
}
