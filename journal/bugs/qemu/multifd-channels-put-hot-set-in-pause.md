# With 16 multifd channels, QEMU can stop a guest with its whole hot set unsent

**Found by** a tester of the clients (a model), on 3 CPUs that the agent took for 32.

**Symptom.** With a hot set of 7 MiB and 500 Mbit/s, 7 of 38 attempts paused for about 100 ms and rolled back, against 0 of 23 with one channel. The retry usually succeeded.

**Suspected cause.** It was not traced. Each channel takes a packet of 512 KiB before its reader blocks in `announcePages`. QEMU counts those 8 MiB as sent, and stops the guest if its next sync finds little.

**Open.** Nothing was built. Either the channel count must fit the pause budget at the link's rate, or `permitSwitchover` must cancel at once if the unsent pages do not fit.

**No test.** The decision is a race inside QEMU. A scripted QEMU would only repeat the untraced guess, and a real one shows it by chance, with a guest of 8 GiB.
