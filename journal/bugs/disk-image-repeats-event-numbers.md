# disk-image-repeats-event-numbers: a disk image that is put back gives out event numbers again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/images.rs::a_disk_image_refuses_an_event_number_from_the_state_that_it_has_lost`
- **Found by:** a model that judged the arguments of others

A bot has read event 7, and the disk goes back to an image that ends at event 5. Resuming after 7 gets `events_expired` at first. Once the wallet has made two other events, it succeeds, and the bot never sees those two.

**Cause.** Nothing in [the image](disk-image-forgets-unsent-orders.md) shows the loss, so the wallet goes on counting.

**Fix.** A stream resumes after a *cursor*, `NUMBER-HASH`, which is also each event's `id`. The hash is chained over all events, and is worked out from the journal, so no file changed.

| Way | Verdict |
|---|---|
| Begin a new range of numbers at each start | Every bot that checks for gaps would see one at each ordinary restart |
| Hash the events alone | Too weak. An image that pays someone else makes the very same event, "item 6 is pending". So the hash also covers the item's time, newest transaction and price |
| Hash the journal's bytes | Any later compaction or conversion of the file would end every cursor |
| Keep `id` a number unless the client began with a cursor | It breaks nobody, but a client that just sends the last `id` back, as server-sent events intend, would stay exposed |
| Refuse bare numbers | At first rejected, since every released client began with one. [Done later](bare-event-number-misses-events.md), once a release had cursors |
| Refuse a bare number that this run has not given out | Tried. Any call for the history gives out the newest number, and so defeats it |
