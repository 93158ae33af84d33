package history

import "github.com/epochlog/epochlog/internal/protocol/ids"

// FindPolicyStart returns where the policy's window starts in the local log.
// It reflects a trim or a shorter window before any log is released.
func (k *Keeper) FindPolicyStart(r *Replica) ids.Position {
	start := k.newLocator(r, r.Now, r.Saved.Position)(r.Configuration.Policy.History, r.Configuration.TrimOffset)
	return max(start.Position, k.log.GetState().First.Position)
}
