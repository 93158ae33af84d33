package walsender

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestLagOfAPausedReplicaHasBoundedMarksAndIsNeverUnderstated(t *testing.T) {
	const count = 10 * maxMarks
	tracker, start := lagTracker{node: "east-1"}, time.Now()
	getAppendTime := func(lsn uint64) time.Time { return start.Add(time.Duration(lsn) * time.Second) }
	tracker.noteReplayed(1)
	for lsn := uint64(2); lsn <= count; lsn++ {
		tracker.noteSent(mark{lsn, getAppendTime(lsn)}, lsn)
	}
	require.Equal(t, "whether the marks are bounded", len(tracker.marks) <= maxMarks, true)
	require.Equal(t, "the lag", tracker.getLag(nil), wire.ReplicaLag{ReplayLSN: 1, LagBytes: count - 1, PendingSince: getAppendTime(2)})
	for lsn := uint64(2); lsn < count; lsn++ {
		if tracker.noteReplayed(lsn); len(tracker.marks) == 0 || tracker.getLag(nil).PendingSince.After(getAppendTime(lsn+1)) {
			t.Fatalf("after LSN %d, the lag is %+v", lsn, tracker.getLag(nil))
		}
	}
	tracker.noteReplayed(count)
	members := []admin.MemberStatus{{Name: "east-1", LagSeconds: new(7.0)}, {Name: "east-2", LagSeconds: new(9.0)}}
	require.Equal(t, "the lag behind a lagging node", tracker.getLag(members), wire.ReplicaLag{ReplayLSN: count, Lag: 7 * time.Second})
}

func TestLagIncludesSavedWALThatTheStreamHasNotRead(t *testing.T) {
	var tracker lagTracker
	appendTime := time.Now().Add(-time.Minute)
	for savedOffset, expected := range map[client.Offset]time.Time{100: appendTime, 8: {}} {
		tracker.noteRead(client.Record{Offset: 7, Time: appendTime}, savedOffset)
		tracker.noteSent(mark{50, appendTime}, 50)
		tracker.noteReplayed(50)
		require.Equal(t, "PendingSince", tracker.getLag(nil).PendingSince, expected)
	}
}
