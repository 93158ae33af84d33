package replication

import (
	"os"
	"reflect"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Every release must read the identity that earlier ones stored.
func TestIdentityFixtureLoads(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	store, err := wal.OpenStore(wal.Options{Directory: directory})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	file, err := LoadIdentity(store, "fixture", "main-2", "new")
	if err != nil {
		t.Fatal(err)
	}
	identity := requireIdentity(t, file, ids.DefaultLog)
	configuration := identity.Configuration
	actual := []any{int(identity.Member), int(configuration.Epoch), configuration.Members[1].Address, len(identity.ClusterRecord.Witnesses), configuration.Policy.History.Bytes}
	if expected := []any{2, 1, "main-2:7400", 1, int64(1 << 30)}; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("member, epoch, address, witness count and history window are %v, expected %v", actual, expected)
	}
}
