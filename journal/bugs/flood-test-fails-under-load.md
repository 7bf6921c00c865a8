# flood-test-fails-under-load: the test of a QUIC flood fails by chance

- **State:** fixed
- **Test:** `crates/provider/tests/together/callers.rs::a_flood_of_quic_callers_keeps_nobody_out_and_every_one_is_closed`
- **Found by:** CI, whose output is lost, and a run of all tests on a loaded machine

Four ways to fail were found. Which of them CI first met is unknown. The third fits its timing best, and a later run met the fourth.

| Failure | Cause | Fix | Failed before | After |
|---|---|---|---|---|
| "only 0 handshakes ended" | The host's port was taken for UDP | [free-port-lacks-udp](free-port-lacks-udp.md) | 5 of 8, with half of the ports taken | 0 of 8 |
| The same | The flood ran out while the host was still starting, which writes a file | The flood begins once the host is current | 4 of 4, with that write held for 16 s | 0 of 4 |
| "the host keeps silent callers" | The test gave its own callers 180 s in all | The wait runs from the last call's end | Once, in a run of all tests at a load over 100 | Not repeated at will |
| "only 215 handshakes ended" | The host stood still in the flood's first second | The host's clock skips no time while callers wait at its door | 2 of 2, with a stop of 1.1 s that began within 0.3 s of the flood | 0 of 5, with such stops of 1.1 to 7 s |

**The third.** One thread makes all 3,000 calls, and on a busy machine it falls behind. Its callers then took its delays for round trips of 12 s. One that has missed its close waits three round trips after a sign that the host is gone, and nine without. A dump of the callers showed those that were left at 60 to 90 s in that state, long after the host had last answered them. A node's own dials end after 8 s.

The test now fails once no call has ended for 90 s and nine times the slowest dial. It also fails if the host keeps any silent caller for 90 s. The flood, the count of handshakes and the waits for the two nodes are unchanged. It passed 20 of 20 runs at ten to a core, and 5 of 5 beside 70 busy loops on one core, where the old test passed too. It failed 2 of 2 runs against a host that left one caller in seven open.

**The fourth.** The door lets about 80 callers in at once and 397 wait. It sheds the next, and then ignores QUIC from that address for 10 s, which outlasts the other callers' retries.
It also sheds whoever has waited a second. So the count of handshakes measured how much processor time the host got in one second. That is [as designed](../overload.md), since a real caller falls back to TCP.

While callers wait, the test now lets the host's machine see at most 5 ms pass in each turn. The flood, the bound of 256 and all other limits are unchanged, and sockets and handshakes keep the real clock.
With the process stopped for 1.1 s in every 1.3, the old test failed 2 of 3 runs and the new one none of 4.
Letting the callers try again until enough got through was turned down, since a host that greets only a few of each flood would pass.

Small UDP buffers, a limit of 1,024 files, syncs of up to 20 s and pauses of up to 8 s at other moments did not fail it. Its sibling for TCP passed all 16 runs with a starved core, slow syncs or pauses.
