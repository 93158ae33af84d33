package admin

import (
	"net/http"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestVerifyBeforeACompleteListingExpectsTheLogThatTheNodesReleased(t *testing.T) {
	for name, extent := range map[string]*wire.ArchiveExtent{"no extent": nil, "partial extent": {End: ids.Point{Offset: 50}, IsPartial: true}} {
		t.Run(name, func(t *testing.T) {
			cluster, archive := newArchivedCluster(t, 0)
			archive.Extent = extent
			checker := cluster.processes["east-2"]
			checker.Node.Archive = &wire.ArchiveReport{}
			verifyArchive := func(storedEnd ids.Offset) *ArchiveVerification {
				checker.serve = func(*http.Request) (int, any, error) {
					return http.StatusOK, wire.ArchiveCheck{End: storedEnd, SegmentCount: 1, IsFinished: true}, nil
				}
				result, err := cluster.newClient().VerifyArchive(t.Context(), func(_, _, _ ids.Offset) {})
				expectEqual(t, "error", nil, err)
				expectEqual(t, "problem count", 0, len(result.Problems))
				return result
			}
			expectContains(t, verifyArchive(8_999_999).Error, "its objects end at offset 8999999, the nodes' log starts at offset 9000000")
			expectEqual(t, "error of an archive that reaches the nodes' log", "", verifyArchive(9_000_000).Error)

			cluster.processes["main-2"].Node.FirstOffset = 50
			expectEqual(t, "error if one node has the rest", "", verifyArchive(50).Error)
		})
	}
}
