package devcluster

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/lab/linkemulator"
)

// AddPartition silently drops traffic between processes until Heal. Clients
// still reach every process.
func (c *Cluster) AddPartition(partition linkemulator.Partition) error {
	if err := c.checkEmulated(slices.Concat(partition.From, partition.To), partition.Blocks); err != nil {
		return err
	}
	c.emulator.AddPartition(partition)
	return nil
}

// Heal ends every partition.
func (c *Cluster) Heal() { c.emulator.Heal() }

// SetLink shapes the link between two processes or sites, until Close.
func (c *Cluster) SetLink(link linkemulator.Link) error {
	if link.RoundTrip < 0 || link.Jitter < 0 || link.BytesPerSecond < 0 {
		return fmt.Errorf("round trip %v, jitter %v and bandwidth %d must not be negative", link.RoundTrip, link.Jitter, link.BytesPerSecond)
	}
	if isFraction := link.Loss >= 0 && link.Loss <= 1; !isFraction {
		return fmt.Errorf("loss is %g%%, expected 0 to 100%%", 100*link.Loss)
	}
	if err := c.checkEmulated([]string{link.A, link.B}, link.Connects); err != nil {
		return err
	}
	c.emulator.SetLink(link)
	return nil
}

// ResetLinks gives every link the shape that the topology gave it.
func (c *Cluster) ResetLinks() { c.emulator.ResetLinks(c.manifest.Links) }

// checkEmulated refuses a rule that would silently have no effect.
func (c *Cluster) checkEmulated(names []string, applies func(source, target linkemulator.Host) bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.selectProcesses(names); err != nil || !c.options.DirectLocal {
		return err
	}
	for _, source := range c.processes {
		for _, target := range c.processes {
			if source != target && source.Site == target.Site && applies(source.Host, target.Host) {
				return fmt.Errorf("%s and %s connect directly, because the cluster was started with --direct-local", source.Name, target.Name)
			}
		}
	}
	return nil
}
