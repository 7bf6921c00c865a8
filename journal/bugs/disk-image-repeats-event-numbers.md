# disk-image-repeats-event-numbers: a disk image that is put back gives out event numbers again

- **State:** open
- **Test:** `crates/wallet/tests/trading/images.rs::a_disk_image_refuses_an_event_number_from_the_state_that_it_has_lost`
- **Found by:** a model that judged the arguments of others

A bot has read event 7, and the disk goes back to an image that ends at event 5. Resuming after 7 gets `events_expired` at first. Once the wallet has made two other events, it succeeds, and the bot never sees those two.

**Cause.** Nothing in [the image](disk-image-forgets-unsent-orders.md) shows the loss, so the wallet goes on counting.

**Why it is open.** Each start could begin a new range of numbers, and a number from a lost state would lie in none that the journal keeps. But the released manual says that numbers rise by one and survive restarts.
Every bot that checks for gaps would then see one at each ordinary restart. That was judged worse than the bug, and was not built.
