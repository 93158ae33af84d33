// Package fastjson decodes the JSON that epochlog's own processes have encoded with encoding/json.
// It takes about two fifths of that package's time; see journal/control-plane-throughput.md.
package fastjson

import (
	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// The two exceptions save a validation pass over the input, and the search for a field whose name differs in case.
var options = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false), jsonv2.MatchCaseInsensitiveNames(false))

// Unmarshal is json.Unmarshal, except that names are case-sensitive, and that an error may leave value partly set.
func Unmarshal(data []byte, value any) error { return jsonv2.Unmarshal(data, value, options) }
