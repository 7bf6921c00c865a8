# token-replaced-on-full-disk: on a full disk, replacing an exposed API token locked commands out

- **State:** fixed
- **Test:** `tests/operator/full_disk.rs::an_exposed_token_is_replaced_and_commands_work_although_no_new_one_can_be_saved`
- **Found by:** a model that tried to break a fix

A start [removes a token that everyone could read](copied-secrets-stay-open.md). If that freed no room, as beside a hard-linked copy, no new one could be written. Commands then failed until there was room. So they did whenever the file was missing on a full disk.

**Cause.** Only the file could give a command the token.

**Fix.** The node tells an unsaved token by a beacon, as it tells an unsaved address. This one answers only the node's account, the folder's owner and root. The first command after there is room has the same token saved.

**Cost.** A program that reads the file itself, or runs under another account, still waits for room. On Linux the beacon goes by the caller's account, so meanwhile it also answers a sandboxed process of those accounts that shares the node's network.

**Weighed and not built.** Keeping the old token leaves the wallet open to whoever has read it. Writing over the old file shows the new token to whoever has it open, and needs room on a file system that copies on write.
