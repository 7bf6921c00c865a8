# liars-keep-the-turn-for-headers: two liars keep an honest provider from being asked for headers, and the node stays synced behind it

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/crowds.rs::liars_that_answer_at_once_with_no_new_headers_keep_no_provider_from_being_asked`
- **Found by:** a model that tried to break a fix

A node started 100 blocks behind. Two liars signed the old tip, named the true one, and answered each request for its headers after 0.2 s with none. The honest provider was never asked, read `unproven` after 5 s, and the node was `synced` on the old tip for as long as the tester looked. That breaks promise 2. The bug is older than the downlink's budget.

**Cause.** A further peer was asked only once an *open* request was 0.4 s old. The liars took turns, so none ever was.

**Fix.** A peer's 0.4 s also run from when it was first passed over. Only a full batch that leads beyond all known headers starts them again. At first any full batch did, and the tester's liars then sent 2,000 known headers. Liars that answer with nothing now delay a provider no longer than silent ones.

Asking the peer that had failed least was weighed, and not built: 13 liars with 0.39 s each would outlast those 5 s.

**Cost.** A deep fork, whose search and first batches lead nowhere yet, is shared with further peers sooner.
