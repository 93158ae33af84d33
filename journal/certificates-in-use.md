# Certificates in use, a new authority, and empty volumes

## Which certificates do the clients have?

An expired certificate on a database's host blocked a failover while `check` said OK. It knew only its own and the processes'.

| Option | Verdict |
|---|---|
| `check` reads the issued bundles | They show the last renewal, not what was copied to the host. A monitor has no authority directory. |
| The witnesses commit what they see | An epoch for each new client, for advisory data. |
| Each server keeps a table in memory | A rolling restart forgets the certificate that only a failover uses, which is the one that matters. |
| **Each server keeps a table, and stores it within 5 s** | Chosen. `check` merges the tables. |

The key is the name and the host. By name alone, two renewed hosts would hide a third that shares their bundle. By serial, every renewal would leave a warning until its old serial was revoked.
An entry never ages out, since an expired certificate that vanishes from the list is the original bug. The cost is that a retired client must be revoked, and so must the old serial of a pod that has changed its address.
`cert issue` connects with a certificate that lasts a day, which would have warned for ever; such certificates now say that they are temporary.

## A new authority

Cross-signing the new root with the old would take one step, but the released roots have a path length of 0. So it takes three, and the danger is a step that starts before every host has the last one's files.

A server cannot see which roots a client trusts. So the first step also renews every certificate, and names the next authority in it; a client that presents it has been given the new `tls` directory.
A time of issue would have done without that parameter, but depends on clocks. For the processes there is proof: the command connects with a certificate of the next authority.

The step is an argument, because a command that takes "the next step" starts another rotation when a script repeats it.

## Empty volumes

A bootstrap must never found a second cluster, and after the loss of every disk the processes look exactly like new ones. So the fact that the cluster has run must be kept elsewhere: in the cluster directory.
`init` writes the first configuration either into the witnesses' bundles or into `genesis.json`, never both, and `bootstrap` deletes that file when it succeeds.

Before it sends anything, it stores a random ticket of each witness process. A repeated attempt serves only those processes, which have provably had no state since. A witness that has restarted empty may have lost a disk, and is refused.
A copy of `genesis.json` from before the first attempt defeats this, if every process of the first configuration runs and is empty. The deployment page says to keep none.
