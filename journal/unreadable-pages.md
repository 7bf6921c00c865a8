# A mapped page that can't be read

## The problem

Checksums catch a page that reads wrong. A page that does not read at all never gets that far: the system raises `SIGBUS`
at the instruction that touched it. Opening a table reads only its footer, so the next start took the same table and died
at the same page, until someone deleted the file.

## Options

| Option | Why not |
|---|---|
| Read every file through at each start, or after each unclean exit | The first death still needs a supervisor. A cold 250 MB snapshot would also use up the half second that a restart may take |
| Read them through in the background | A reply can touch the page first, and a page can go bad later |
| In the handler, map zeros over the page and let the checksums find it | No restart, but not sound. A page can be evicted between its check and its use, and zeros would then go into a balance, or into a merged table with good sums. Every reader would need a second look afterwards |
| In the handler, find the file by its address and delete it | It needs a list of mappings that a handler may read. And some mapped files are not the node's to delete: the wallet's journal, and the snapshot that came with the release |
| Use `pread` and a cache of our own | It gives up the pages that nodes share, and the 15 MB of private memory |

None of these was built.

## The choice

The handler calls `execve` on arguments that were made at the start, with one more variable in the environment. A process
with that variable reads each file through before mapping it. So the fault becomes a crash, which the store survives at
any instruction, and then an ordinary I/O error, which each caller treats as it treats damage. An ordinary start pays
one `sigaction`. A second fault waits a second, so that a device which fails only now and then can't make the node spin.

The journal used to fail on any read error. It now passes over an unreadable copy, but only if its twin can be read and is
no shorter. Otherwise it stops and leaves the files alone, since the last batches could be lost unseen.

## Tests

Three run the real command. One truncates a mapped table. Two serve a file through FUSE, with `EIO` for all but its last 8 KB:
a table, and a release snapshot. Those need the right to mount, so they run only with `cargo test --test operator -- --ignored`.
Without the handler, the first two die of `SIGBUS`.
