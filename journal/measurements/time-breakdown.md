# Where the time goes

## The questions

1. When 134 hosts are emptied at once, how far is the wave from what its links allow, and what do the machines do meanwhile?
2. Does the storm's tail come from machines that carry both a source and a destination, whose replays then share a link with open pauses?

One machine answers neither: its 268 agents share 32 cores and no link. The smallest cluster that does gives each host a machine of 2 cores.
