# cheap-spare-evicts-the-ending: a cancelled offer outlives its end and is sold

- **State:** fixed
- **Test:** `crates/provider/src/endings.rs::an_offers_ending_is_still_sent_beside_a_spare`
- **Found by:** a model that tested the fix for [usual-cancellation-leaves-no-spare](usual-cancellation-leaves-no-spare.md), which caused it

A seller cancelled an offer that had an end, and left. Fees rose a little, so neither the cancellation nor its spare was mined, and a buyer took the offer after its end. No release has this.

**Cause.** A provider kept one ending for each output. The cheap spare replaced the ending that pays the whole reserve.

**Fix.** It keeps both, and sends each once that is due.

**Cost.** A full shelf takes up to 20 MB, where it took 10.
