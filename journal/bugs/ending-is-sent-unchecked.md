# ending-is-sent-unchecked: an offer's ending outbids a purchase if no provider answers the check

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/expiry.rs::an_ending_waits_until_a_provider_has_said_whether_a_buyer_has_come`
- **Found by:** a model that read the code

A buyer took an offer 10 s before its end. No provider answered the seller's node at the end, and the node's ending then replaced the purchase.

**Cause.** The check read "no answer" as "no buyer".

**Fix.** With no answer, the node asks again after a second. Without a provider it could not have sent the ending anyway.
