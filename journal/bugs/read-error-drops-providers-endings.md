# read-error-drops-providers-endings: one failed read at a provider's start put its endings and offers out of use

- **State:** fixed
- **Test:** `crates/provider/src/register.rs::no_failed_call_at_a_start_keeps_records_out_for_the_run`, `tests/market/providers.rs::a_provider_lists_its_saved_offers_once_it_can_read_them`
- **Found by:** a model that tested the operators' tools

The first opening of each file failed with EIO. For the rest of the run the offer was in no book and no ending was sent, so it sold after its end.

**Cause.** Journals were marked as read before they were read, and the offers' were looked at only at the start. A failure to open the run's own journal was for good too.

**Fix.** A journal counts as read only once the disk has given it. The provider tries again at each block for endings, and each second for offers.
