# How the last pages are ordered

## Problem

A page can be on the stream and, in a later version, on a channel, and the device state on the stream must follow all pages. Acknowledgements gave that order, at one or two round trips inside [the pause](../bugs/agent/channels-add-round-trip-to-pause.md).

## Options

| Option | Verdict |
|---|---|
| Send the last pages on the stream | It needs no new format, and is what a destination of 0.4.0 gets. But the preceding rounds have used the channels, so the stream's congestion window is small, and 8 MiB would take many round trips of slow start. That was reasoned and not measured: the injected delay is in the agent, where TCP does not see it, and would have hidden exactly this. |
| Use the channels only for rounds that are long against the round trip | It warms the stream. One connection still sends at most `tcp_wmem`, 4 MiB, per round trip. Not built. |
| **Markers** | Shipped. Both ends count chunks. Each channel starts with a marker that waits for the earlier chunks, and the stream gets one that waits for all. The stand-in's last 7 MiB take 3 to 4 ms at a round trip of 36 ms, against 40 to 46. |

A marker blocks its connection, so an Abort can wait behind one whose channel is lost. It therefore carries a timeout, the pause deadline and a second. The source has resumed its guest by then.

Markers count as chunks. Otherwise that of a channel which got no page could arrive after the last chunk, which fails the attempt.

## What is left

A pre-copy batch that QEMU's stop interrupts still waits for its acknowledgements. The driver permits the stop only once the named pages are loaded, so that takes a race.
