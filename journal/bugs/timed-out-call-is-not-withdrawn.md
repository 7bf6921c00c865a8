# timed-out-call-is-not-withdrawn: a host still sends the answer to a call that has timed out

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/long_answers.rs::a_call_that_times_out_before_its_first_part_is_withdrawn`
- **Found by:** a model that read the calls' code

A call that failed before its first part sent no `Withdraw`. A slow host then still sent the call's first window, which nobody read, and held the rest of the answer until that expired. No answer was wrong.

**Fix.** Every call that fails after its question has left is withdrawn. That costs one short message.
