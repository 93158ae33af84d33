package admin

import "github.com/epochlog/epochlog/internal/protocol/ids"

// GetSavedOffsetOf returns the end of the saved log on a member. It returns false
// if the member is unreachable, or may hold records that a forced failover discarded.
func (s *Status) GetSavedOffsetOf(member *MemberStatus) (ids.Offset, bool) {
	if member.node == nil || !s.Configuration.KeepsSavedLogOf(member.node.Report.LastTerm) {
		return 0, false
	}
	return member.node.Report.Saved.Offset, true
}
