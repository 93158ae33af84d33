package fence

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestListeningHostsAreThoseThatAnotherMachineReaches(t *testing.T) {
	for listenAddresses, expected := range map[string]string{
		"":                          "",
		"localhost, 127.0.0.1, ::1": "",
		`localhost,"db2"`:           "db2:5433",
		"*":                         "192.0.2.1:5433 [2001:db8::1]:5433",
		"0.0.0.0,::":                "192.0.2.1:5433 [2001:db8::1]:5433",
	} {
		actual := listListeningHosts(listenAddresses, "5433", []string{"192.0.2.1", "2001:db8::1"})
		require.Equal(t, "the hosts of "+listenAddresses, strings.Join(actual, " "), expected)
	}
}
