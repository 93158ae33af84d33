package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const maxEarlierForcedTerms = 64

// forceTerm makes the term that has just started the ForcedTerm. continued is 0 if it has a new primary.
func (c *Configuration) forceTerm(continued ids.Term) {
	c.ContinuedTerm = continued
	retained := c.EarlierForcedTerms[max(0, len(c.EarlierForcedTerms)+1-maxEarlierForcedTerms):]
	c.EarlierForcedTerms, c.ForcedTerm = append(slices.Clip(retained), c.ForcedTerm), c.Term
}

// IncludesForcedTerm reports whether term is the ForcedTerm of c or of one of its predecessors. If neither of two configurations
// includes the other's, only clocks have ordered their epochs. A term that predates EarlierForcedTerms counts as included.
func (c *Configuration) IncludesForcedTerm(term ids.Term) bool {
	return IncludesForcedTerm(c.ListForcedTerms(), term)
}

// ProvesForcedTerm is IncludesForcedTerm, except that it is false for a term that predates EarlierForcedTerms,
// which may be that of a separate override by a release without that list.
func (c *Configuration) ProvesForcedTerm(term ids.Term) bool {
	return term == 0 || term == c.ForcedTerm || slices.Contains(c.EarlierForcedTerms, term)
}

// ListForcedTerms returns the known ForcedTerm values of c and its predecessors, in ascending order.
func (c *Configuration) ListForcedTerms() []ids.Term {
	return append(slices.Clip(c.EarlierForcedTerms), c.ForcedTerm)
}

// IncludesForcedTerm is the method of that name for forcedTerms, a result of ListForcedTerms. It is false if that is empty.
func IncludesForcedTerm(forcedTerms []ids.Term, term ids.Term) bool {
	return len(forcedTerms) > 0 && (term < forcedTerms[0] || slices.Contains(forcedTerms, term))
}

// KeepsSavedLogOf reports whether no override can have given up a saved record of a log whose last term is lastTerm.
func (c *Configuration) KeepsSavedLogOf(lastTerm ids.Term) bool {
	isContinued := c.ContinuedTerm != 0 && len(c.EarlierForcedTerms) > 0 && slices.Max(c.EarlierForcedTerms) <= lastTerm && lastTerm <= c.ContinuedTerm
	return isContinued || lastTerm >= c.ForcedTerm
}

// AbandonsLogOf reports whether c, which is later than previous, may have given up records that were saved in it.
func (c *Configuration) AbandonsLogOf(previous *Configuration) bool {
	return c.ForcedTerm != previous.ForcedTerm && (previous.Term > c.ContinuedTerm || !c.KeepsSavedLogOf(previous.Term))
}
