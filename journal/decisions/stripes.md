# Striped disks

**Problem.** Contiguous segments spread a large disk only if there are many. With 64, a handoff sent 192 fences, the fleet's 1.2 million disks had about 21 million segments, and a hot range still lay on three nodes.

**Design.** Unit i belongs to segment i modulo the count. The contiguous layout is the case of one unit per segment, so `vdisk.Layout` has one code path, and replicas, seals and repair did not change. Only this design was built.

| Question | Choice | Alternative |
|---|---|---|
| Unit | 4 MiB, the largest read or write, so a request has at most two parts | With 256 KiB every 1 MiB request would be split and copied |
| Discard | One request per segment, in which any range of the disk is contiguous | One per unit makes 256 requests and unsettled ranges per GiB |
| Token | `stripe_bytes` and `segment_count`, in token format 3 | An earlier prototype derived the count from the size, so growth would have remapped every block |
| Count | Also follows the capacity of a store node | With 4 segments, a full disk of 300 GB would not fit on ten nodes of 100 GB |
| Up to 256 MiB | Contiguous | Such a disk has at most 4 segments anyway |

**Cost.** A segment without a survivor loses 4 MiB of every 16 to 64 MiB of its disk, which no file system survives; a contiguous one lost one range. A replica is larger, so a move needs more free space on one node. The CLI of release e5a5bb6 cannot import or export a striped disk.
