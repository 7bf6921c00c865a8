# survey-ends-while-offline: a bare key counts as unused though the node has heard no provider

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that compared the versions of "ask all, wait, count"

A node reads `synced` for up to 19 s after its line has failed. The survey of the providers' mempools ended after 5 s, so a disk image could repeat an unmined order in that time.

**Fix.** The survey's time runs on [the polls' timer](../one-poll.md), which needs a word from some provider.
