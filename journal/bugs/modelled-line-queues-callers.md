# modelled-line-queues-callers: a modelled provider's downlink queues callers without end

- **State:** fixed
- **Test:** `lab/model/src/line/overflow.rs::a_full_line_lets_no_more_callers_through_than_it_can_carry`
- **Found by:** a model that played the scaled fleet's long sleep with ten times the nodes and lines

Of 3,000 nodes, 2,918 never showed a block that came over two minutes after their wake. The traced provider took a steady 240 callers a second, and almost none was still there to send its `Hello`.

**Cause.** The fault was the model's. Its line dropped packets as if a TCP dial had 660 bytes, and its queue then charged 752. So more callers got through than the line could carry.
The model also took no notice when a provider was swamped, though the driver then ignores new callers.

**Fix.** Both count the same bytes, and a swamped provider ignores SYNs. The last of those nodes is now synced 63 s after the wake. The two changes were not measured apart.
