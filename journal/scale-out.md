# Does throughput grow with the machines?

## The questions

One machine [saturates between 50 and 100 MB/s](estate-throughput.md) with twelve nodes on it: its 32 cores are full, and all nodes share a disk. It cannot show:

1. Whether 24 data nodes save at least 80% of four times what 6 save, and whether the links, the disks or the product limit them.
2. How long the loss of a machine stops 3,000 logs, and what the estate's p99 is, when each node has cores and a disk of its own.

The smallest cluster that answers them has 24 data nodes of 4 cores, 3 witnesses of 2, and a load generator of 4 cores for every two nodes. The run with 6 nodes comes first, on 12 machines.
