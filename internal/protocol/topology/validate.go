package topology

import (
	"cmp"
	"net"
	"regexp"
	"strconv"
	"strings"
)

// Names become directory names, certificate names and metric labels.
var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9:][A-Za-z0-9._:%-]{0,252}$`)
)

// ValidateName checks the name of a process or site. field names it in the error.
func ValidateName(field, name string) error {
	if !namePattern.MatchString(name) {
		return Refuse("%s %.80q must be 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit", field, name)
	}
	return nil
}

// ValidateAddress checks that address is a HOST:PORT that other hosts can dial.
func ValidateAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil || !hostPattern.MatchString(host) {
		return Refuse("address %.80q must have the form HOST:PORT", address)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || len(portText) > 5 {
		return Refuse("address %.80q must have a port from 1 to 65535", address)
	}
	if net.ParseIP(host).IsUnspecified() {
		return Refuse("address %q is a wildcard; use an address that other hosts can dial", address)
	}
	return nil
}

// Validate checks what code that reads a decoded configuration relies on.
func (c *Configuration) Validate() error {
	if len(c.CommitSet) == 0 {
		return Refuse("epoch %d has no commit set", c.Epoch)
	}
	if c.Name != "" {
		if err := ValidateLogName(c.Name); err != nil {
			return err
		}
	}
	for _, process := range c.CommitSet {
		if c.FindMember(process.Member) == nil {
			return Refuse("the commit set of epoch %d names member ID %d, which is not a member", c.Epoch, process.Member)
		}
	}
	return c.Policy.Validate()
}

// Validate checks what code that reads a decoded record relies on.
func (c *Cluster) Validate() error {
	if c.CountVoters() == 0 {
		return Refuse("cluster epoch %d has no voting witness", c.ClusterEpoch)
	}
	for index, witness := range c.Witnesses {
		if witness.ID == 0 || c.FindWitness(witness.ID) != &c.Witnesses[index] {
			return Refuse("witness %.80q of cluster epoch %d has a zero or duplicate ID", witness.Name, c.ClusterEpoch)
		}
	}
	return ValidateFailureTimeout(c.FailureTimeout)
}

// Validate checks both records.
func (c *View) Validate() error {
	if c.ClusterID != c.Configuration.Cluster {
		return Refuse("epoch %d belongs to cluster %.64q, not %.64q", c.Epoch, c.Configuration.Cluster, c.ClusterID)
	}
	return cmp.Or(c.Configuration.Validate(), c.Cluster.Validate())
}

// checkNewProcess checks the identity of a member or witness that is to be added.
func (c *Cluster) checkNewProcess(name, site, address string) error {
	if err := ValidateName("name", name); err != nil {
		return err
	}
	if err := ValidateName("site", site); err != nil {
		return err
	}
	if err := ValidateAddress(address); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		if node.Name == name || node.Address == address {
			return Refuse("data node %s (site %s, address %s) already has that name or address", node.Name, node.Site, node.Address)
		}
		if err := checkSiteCase(site, node.Name, node.Site); err != nil {
			return err
		}
	}
	for _, witness := range c.Witnesses {
		if witness.Name == name || witness.Address == address {
			return Refuse("witness %s (site %s, address %s) already has that name or address", witness.Name, witness.Site, witness.Address)
		}
		if err := checkSiteCase(site, witness.Name, witness.Site); err != nil {
			return err
		}
	}
	return nil
}

// checkSiteCase refuses a misspelling that would make a local process count as remote.
func checkSiteCase(site, otherName, otherSite string) error {
	if site != otherSite && strings.EqualFold(site, otherSite) {
		return Refuse("site %q differs only in letter case from site %q of %s; use one spelling", site, otherSite, otherName)
	}
	return nil
}
