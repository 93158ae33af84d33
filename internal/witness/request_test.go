package witness

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// submitJSON submits a change to the named witness.
func (c *cluster) submitJSON(witness, change string) (Result, error) {
	var request Request
	require.NoError(c.t, json.Unmarshal([]byte(change), &request.Change))
	return c.submitRequest(witness, request)
}

func (c *cluster) commitJSON(witness, change string) *topology.View {
	c.t.Helper()
	result, err := c.submitJSON(witness, change)
	require.NoError(c.t, err)
	return result.Current
}

func TestRevokedSerialIsNormalizedOrRefused(t *testing.T) {
	c := newHealthyCluster(t, 1)
	for _, serial := range []string{"0A:1B", "0x0a1b", "serial=0A1B", " a1b"} {
		committed := c.commitJSON("w1", `{"kind": "revoke", "certificate": "6c14eac3a433e9523ef77768", "revocation": {"serial": "`+serial+`"}}`)
		require.Equal(t, "the revocations after "+serial, committed.Revocations, []topology.Revocation{{Serial: "a1b"}})
	}
	for revocation, expected := range map[string]string{
		`{"serial": "billing"}`:  "hexadecimal",
		`{"serial": "6C14EAC3"}`: "only the start of serial 6c14eac3a433e9523ef77768",
		`{"name": "CN=billing"}`: "letters, digits",
	} {
		_, err := c.submitJSON("w2", `{"kind": "revoke", "revocation": `+revocation+`}`)
		require.ErrorContains(t, err, expected)
	}
}

func TestRequestIDOfAChangeWithOtherArgumentsIsRefused(t *testing.T) {
	for template, values := range map[string][2]string{
		`"kind": "pause_failover", "until": %q`:                                            {"2030-01-01T01:00:00Z", "2030-01-01T02:00:00Z"},
		`"kind": "add_standby", "member": {"name": "new", "site": "east", "address": %q}`:  {"a:1", "b:1"},
		`"kind": "add_witness", "witness": {"name": "new", "site": "east", "address": %q}`: {"a:1", "b:1"},
		`"kind": "revoke", "revocation": {"name": "billing", "issued_before": %q}`:         {"2029-01-01T00:00:00+02:00", "2030-01-01T00:00:00Z"},
	} {
		c := newHealthyCluster(t, 1)
		template = `{"request_id": "a", ` + template + `}`
		c.commitJSON("w1", fmt.Sprintf(template, values[0]))
		c.commitJSON("w2", fmt.Sprintf(template, values[0]))
		_, err := c.submitJSON("w2", fmt.Sprintf(template, values[1]))
		require.ErrorContains(t, err, "was used for another change")
	}
}

func TestChangeWhoseResultCannotBeEncodedIsRefused(t *testing.T) {
	c := newHealthyCluster(t, 1)
	for _, date := range []string{"9999-12-31T23:59:59-08:00", "0000-01-01T00:00:00+08:00"} {
		_, err := c.submitJSON("w5", `{"kind": "revoke", "revocation": {"name": "billing", "issued_before": "`+date+`"}}`)
		require.ErrorContains(t, err, "cannot be stored")
	}
}
