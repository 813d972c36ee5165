# Where the metrics come from

**Problem.** Pause histograms for 40,000 hosts, with no work inside a pause or on the I/O path.

**Options.** Only the last was built.

- Histograms on each host. Seven histograms of up to 18 series each make about 5 million series at that size, and a host's last observations are lost when it reboots for its patch, just after it produced them.
- A callback in the controller's core when an attempt closes. It adds a dependency to the deterministic state machine, and costs time with metrics off.
- Reading the core's attempt history at each scrape. Chosen. The collector keeps the highest sequence that it has seen and the ids of the open attempts, and copies 500 attempts per hold of the leader's mutex.

**Cost.** Attempts that end between a leader's last scrape and the end of its term are never counted. A new leader skips those that ended before its term, since it cannot know which the old one had exported. `wave report` reads the records, and has no such gap.
