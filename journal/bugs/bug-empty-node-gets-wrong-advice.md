# `status` advised retiring a node that needed only a current list of witnesses

**Found by.** A model tester.

**Symptom.** For a node with an empty disk whose `config.toml` listed only replaced witnesses, it said "reconnect it, or retire it". Only the node's log named the cause.

**Cause.** The finding did not distinguish a node that has no configuration.

**Fix.** For such a node it names `[[witnesses]]` and the network, and suggests no removal. The code is still `member_disconnected`.

**Cost.** None.

**Test.** `admin.TestNodeWithoutAConfigurationIsAdvisedToUpdateItsWitnesses`
