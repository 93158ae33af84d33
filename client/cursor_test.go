package client_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestCursorTextRoundTripsAndRejectsOtherText(t *testing.T) {
	ofDefault := client.Cursor{Offset: 41, Term: 2, Cluster: ids.NewClusterID()}.InLog(ids.DefaultLog, client.DefaultLog)
	prefix := "41:2:" + string(ofDefault.Cluster)
	require.Equal(t, "the released form", ofDefault.String(), prefix)
	for _, expected := range []client.Cursor{{}, {Offset: 0, Term: 1}, {Offset: 41, Term: 2}, ofDefault, ofDefault.InLog(7, "orders")} {
		var actual client.Cursor
		text, err := json.Marshal(expected)
		require.Equal(t, "error", errors.Join(err, json.Unmarshal(text, &actual)), nil)
		require.Equal(t, "cursor", actual, expected)
	}
	for _, text := range []string{"", "41", "41:", ":2", "41:0", "-1:2", "41:2:3", "18446744073709551615:2",
		prefix + ":", prefix + ":orders", prefix + ":orders:", prefix + ":orders:0", prefix + "::7", prefix + ":orders:7:8"} {
		if err := new(client.Cursor).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("cursor %q was accepted", text)
		}
	}
}
