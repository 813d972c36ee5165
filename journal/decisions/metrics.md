# Where the metrics come from

**Problem.** Pause histograms for 40,000 hosts, with no work inside a pause or on the I/O path.

**Options.** The last was built first.

- Histograms on each host. Seven histograms of up to 18 series each make about 5 million series at that size, and a host's last observations are lost when it reboots for its patch, just after it produced them.
- A callback in the controller's core when an attempt closes. It adds a dependency to the deterministic state machine, and costs time with metrics off.
- Reading the core's attempt history at each scrape. The collector kept the highest sequence that it had seen and the ids of the open attempts, and copied 500 attempts per hold of the leader's mutex.

**Cost.** Attempts that ended between a leader's last scrape and the end of its term were never counted.

**Now the callback.** Once [old attempts left the controller's memory](../measurements/controller-memory.md), a scrape during a fast wave would have had to read archives. The core now hands over a copy of each attempt that it closes, and the leader counts it when that write is committed. That closes the gap, except for a write that etcd applies just as the term ends: the leader never learns of it, and the next one finds the attempt closed.
