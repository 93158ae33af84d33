package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type openAPIParameter struct {
	Name      string
	Reference string `yaml:"$ref"`
}

type openAPI struct {
	Paths map[string]map[string]struct {
		Role       string   `yaml:"x-role"`
		LogPath    string   `yaml:"x-log-path"`
		ServedBy   []string `yaml:"x-served-by"`
		Parameters []openAPIParameter
	}
	Components struct {
		Parameters map[string]openAPIParameter
		Schemas    map[string]struct{ Properties map[string]any }
	}
}

func parseOpenAPI(t *testing.T) (document openAPI) {
	require.NoError(t, yaml.Unmarshal(openAPIDocument, &document))
	return document
}

type fakeWitness struct {
	Witness
	credentials *pki.Credentials
}

func (w *fakeWitness) GetCredentials() *pki.Credentials { return w.credentials }

func TestOpenAPIMatchesRouteTables(t *testing.T) {
	credentials := pkitest.NewAuthority(t).IssueCredentials(pki.RoleNode, "main-1")
	var served, documented []string
	for kind, routes := range map[string][]route{
		"node":    listNodeRoutes(hostAdapter[*fakeNode]{&fakeNode{credentials: credentials}}, &config.Process{}),
		"witness": listWitnessRoutes(&fakeWitness{credentials: credentials}, &config.Process{}),
	} {
		for _, entry := range routes {
			served = append(served, fmt.Sprintln(entry.path, entry.method, kind, cmp.Or(entry.role, "any")))
		}
	}
	for path, operations := range parseOpenAPI(t).Paths {
		for method, operation := range operations {
			for _, kind := range operation.ServedBy {
				documented = append(documented, fmt.Sprintln(path, strings.ToUpper(method), kind, operation.Role))
				if operation.LogPath != "" && (kind == "node" || strings.HasPrefix(path, "/v1/")) {
					documented = append(documented, fmt.Sprintln(operation.LogPath, strings.ToUpper(method), kind, operation.Role))
				}
			}
		}
	}
	for _, entry := range slices.Concat(served, documented) {
		if isServed, isDocumented := slices.Contains(served, entry), slices.Contains(documented, entry); isServed != isDocumented {
			t.Errorf("in a route table: %t, in openapi.yaml: %t: %s", isServed, isDocumented, entry)
		}
	}
}

// The refusal of an unknown parameter lists those that the handler accepts.
func TestOpenAPIMatchesDataParameters(t *testing.T) {
	document, server := parseOpenAPI(t), startFixture(t, &fakeNode{})
	for _, target := range [][2]string{{http.MethodPost, "/v1/records"}, {http.MethodGet, "/v1/records"}, {http.MethodGet, "/v1/records/{offset}"}} {
		method, path := target[0], target[1]
		var documented []string
		for _, parameter := range document.Paths[path][strings.ToLower(method)].Parameters {
			name := cmp.Or(parameter.Name, document.Components.Parameters[strings.TrimPrefix(parameter.Reference, "#/components/parameters/")].Name)
			if !strings.Contains(path, "{"+name+"}") && name != digestField {
				documented = append(documented, name)
			}
		}
		response := sendRequest(t, server.client, method, "https://"+server.address+strings.ReplaceAll(path, "{offset}", "0")+"?unknown=1", "", nil)
		_, list, _ := strings.Cut(response.body, "[")
		list, _, _ = strings.Cut(list, "]")
		if accepted := slices.Sorted(strings.SplitSeq(list, ", ")); !slices.Equal(accepted, slices.Sorted(slices.Values(documented))) {
			t.Errorf("%s %s accepts %v, but openapi.yaml has %v", method, path, accepted, documented)
		}
	}
}

func TestOpenAPIPropertiesExist(t *testing.T) {
	type recordLine struct { // recordStream encodes this line without a struct.
		jsonRecord
		Type   string `json:"type"`
		Offset uint64 `json:"offset"`
		Cursor string `json:"cursor"`
		Term   uint64 `json:"term"`
		Time   string `json:"time"`
		CRC32  uint32 `json:"crc32"`

		IsContinued bool `json:"continued"`
	}
	type clusterRecord = topology.Cluster // Under its own name, it would hide the field Cluster.
	type configuration struct {
		topology.Configuration
		clusterRecord
	}
	values := map[string]any{
		"Error": Error{}, "Endpoint": wire.Endpoint{}, "AppendResponse": appendResponse{}, "Bounds": wire.Bounds{},
		"RecordLine": recordLine{}, "RecordsLine": recordsLine{}, "ProgressLine": progressLine{}, "FinalLine": finalLine{}, "Lag": lagReport{},
		"ConsumerSettings": wire.ConsumerSettings{}, "ConsumerCommit": wire.ConsumerCommit{}, "Consumer": wire.ConsumerStatus{},
		"ConsumerReply": wire.ConsumerReply{}, "ConsumerList": wire.ConsumerList{},
		"TrimRequest": admin.TrimRequest{}, "ChangeRequest": admin.ChangeRequest{}, "ChangeOutcome": admin.Outcome{},
		"HistoryEntry": topology.HistoryEntry{}, "Configuration": configuration{}, "Member": topology.Member{},
		"Witness": topology.Witness{}, "Revocation": topology.Revocation{}, "Status": admin.Status{}, "MemberStatus": admin.MemberStatus{},
		"CreateLogsRequest": admin.CreateLogsRequest{}, "LogCreation": admin.LogCreation{}, "LogList": admin.LogList{}, "LogSummary": admin.LogSummary{},
		"Grant": topology.Grant{}, "GrantList": admin.GrantList{}, "GrantedRights": admin.GrantedRights{},
		"Database": topology.Database{}, "DatabaseStatus": admin.DatabaseStatus{},
		"WitnessStatus": admin.WitnessStatus{}, "Finding": admin.Finding{}, "CheckReport": admin.CheckReport{},
		"WriterFenceRequest": admin.WriterFenceRequest{}, "WriterFenceResult": admin.WriterFenceResult{},
		"Build":         version.Build{},
		"ProcessStatus": admin.ProcessStatus{}, "Point": ids.Point{}, "SegmentList": admin.SegmentList{}, "Digest": admin.Digest{},
	}
	for name, schema := range parseOpenAPI(t).Components.Schemas {
		for property := range schema.Properties {
			if values[name] == nil || !slices.ContainsFunc(reflect.VisibleFields(reflect.TypeOf(values[name])), func(field reflect.StructField) bool {
				return strings.Split(field.Tag.Get("json"), ",")[0] == property
			}) {
				t.Errorf("schema %s has property %s, which %T lacks", name, property, values[name])
			}
		}
	}
}
