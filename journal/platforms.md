# Other platforms

Most traders' laptops run Windows or macOS, and the code for those had only been type-checked. A model read it against those systems' manuals and issue threads, and listed 18 mismatches.
The worst could show secrets to other accounts, abandon swaps, or take a restored folder for its original. Each has a file in `bugs/`. This entry has the choices. [The manual](../docs/reference/platforms.md) says what has run where.

## One crate

`store` and `network` each made private files and synced folders, and each had its own false comment on why Windows needed neither. Neither crate depends on the other, so the shared code became `os`.

The calls to Windows are our own, over `windows-sys`, in one file that decides nothing. No wrapping crate was tried. A private file needs its access list in the call that creates it, since a handle that is opened before
a later change of the list keeps its rights, and the standard library has no stable way to pass one. The other calls are a few lines each, and would have needed about five crates.

| Problem | Options | Choice |
|---|---|---|
| Private files | Warn of a path outside the profile. Name the file's owner in the list. Name the account | The account. A warning protects nothing, and the owner of an elevated process's files is the group of administrators, which would lock the same user out later |
| Durable names | Write the rename through. Flush the file under its new name. Flush the folder | The folder, and always one of the others too, since sources disagree on which file systems flush a folder. The store's files are closed before their rename, so it writes through. A backup is still open, so it is flushed again |
| Telling a copy | The file's id everywhere. The id in place of the birth. The id beside the birth, on some file systems | The last. FAT and shares may give a file another id after a rename or a remount, which would make an original a copy at each start. Linux lets no program set a birth, so it needs no id. An old marker has no id, and so stays an original |
| The time of such a copy | The birth, as before. The time of the start | The start. New event numbers come from that time, and two restores of one backup have the same birth |
| A paused terminal | Queue every line. Queue only for terminals and pipes | The second. A queue loses the last lines at a kill or an unreadable page, which are the ones that a log file is for. `tracing-appender` was not tried: the queue is 50 lines, and must also say how many it dropped and never wait at the exit |
| Staying awake | Always. While quotes are served. An option | While quotes are served, which the trader has asked for and which ends within a day. A sleeping relay costs nobody money. Linux has no one call that every desktop obeys, so the manual names a command |

## The checks

The main job is a Rust test that runs every trader's command through an emulator. Joining a guest to `kestrel demo` would have been shorter, but the demo's runs have no proofs, and it mines by the clock.

The toolchain comes from rustup or from conda-forge. The latter has no standard library for these targets at this version, so cargo builds it from source there.
Linting for Windows took 6 CPU minutes from nothing but compiled build scripts and macros.

## Wrong guesses

- Long paths went through `canonicalize` at first, to get their verbatim form. Under Wine that fails for just those paths, with error 234. The form is now built from the absolute path, with no call to the disk.
- One Wine prefix for all tests seemed enough once each test had its own process. Its server has one thread, and with six networks of nodes it stayed at 80% of a core on a loaded machine while test after test took over 120 s. Each test that runs at one time now has a prefix.
  That was only half of the cause, since a single network in one process also fills a server. So the provider's `together` tests are left out under Wine. Two unfinished runs of them, at a load of over 100 on 32 cores, each had the same three failures:
  `a_flood_of_quic_callers…` with error 10045, `connections_that_stay_silent…` with a dial that timed out behind 3,000 others, and `a_wallet_takes_filters_from_a_relay…` with 32 filters asked for in place of 16.
  Slowness is the likely cause of the last two, but that was not shown.
- UDP error 10045 looked like ours. `quinn-udp` 0.6.3 reads `IPV6_V6ONLY` on every socket, and under Wine only IPv4 sockets fail. The product has no workaround for an emulator, and falls back on TCP.
