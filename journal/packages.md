# Packages, and a node without a terminal

## The problem

The manual told a trader to build with cargo, to name a network file, to keep a terminal open, and to copy a link from a second one.
The only package was an archive, whose manual linked to files that it lacked. [Running a node](../docs/operate/node.md) says how it works now.

## Finding the shipped files

| Option | Verdict |
|---|---|
| A list of places, such as `/usr/share/kestrel` | A program from an archive could pick up another package's network |
| The shortcut passes `--network` | Commands typed in a terminal would differ from the shortcut, and an old package would undo a revocation |
| Only beside the program's real file | Chosen. Debian's `/usr/bin/kestrel` is a link into `/usr/lib/kestrel`, so one rule serves every package |

A network file has no serial number. The release's height is not enough, because a correction may pin a lower block than the release that it revokes.
So files are compared by roster, revocations and unrevoked release, and the package's wins only if it is ahead in one and behind in none. Two files that are each ahead
in something are not merged, since a release's signatures go with its roster. Providers and monitors never take up a shipped file: they sign releases before those ship.

A folder of another network keeps its own. Refusing to start would lock a trader out of a wallet for having installed a second token's package.

## Stopping

| Option | Verdict |
|---|---|
| A file with the process id, and a signal | Ids are reused, and Windows has no gentle signal for a process on another console. A kill would drop swaps under way |
| A file that the node watches for | It needs a timer, and fails on a full disk |
| A route behind the API's token | Chosen. It is the same on every platform, and stops a node in a terminal too |

A system service would restart a crashed node, but needs an administrator on Windows, and three implementations. A background node that crashes stays down until the next `kestrel open`.

## The link

The page's link holds the wallet's token, and on Linux every account can read a browser's arguments. So the browser gets a private file that redirects, as Jupyter's does.
The cost is that a confined browser may not read the file. A token for one use would serve those, but another account could race for it.
A shortcut has no terminal, so the same file shows why a start failed.

## At login

The entry is an XDG autostart file, or a value of Windows's `Run` key. Each takes a few lines, most of them quoting, so the `auto-launch` crate was not tried.
macOS gets an error, because no login item could be run before shipping it.

## What trying the packages showed

The Debian package first named only `libc6` and `libgcc-s1`; with the lab, the program also needs `libstdc++6`. Under Wine the shortcut started the node and opened no page,
because a prefix without `mshtml` has no program for `.html`. The check now registers one. A Windows user whose `.html` files open in an editor needs `kestrel page`.

## A new user's trial

A model that had written none of this followed the manual beside `litecoind`: the launch, a signed release, an install from it, a sleep through 200 blocks, a swap, a watch-only wallet with an offline signer and with BDK, labels and links.

| Tried | Result |
|---|---|
| Downloads that were altered, renumbered, older, replaced, withdrawn or signed by another key; notices that were altered or replayed | All were refused, with one exception. A withdrawn or replaced release passes while the node has not heard the later notice, or has lost its copy. The manual had said that the node need not be running, and now says to start it |
| 315 variants of users' files, as editors, Windows and mail save them | None was misread. Spaces after the lines of a hash list made it "forged", which is fixed. A label whose `type` is misspelt is skipped, and an empty scenario runs with the defaults |
| Settings as a Windows user makes them | [The node lost its proxy](bugs/notepad-settings-are-ignored.md). The variants missed that, since none changes the name under which the node looks for a file |

`release sign` takes a leftover `kestrel-0.5.3-rc1-setup.exe` for a package of 0.5.3. That was left, since no release has had such a number.

## Removing

The NSIS habit of `RMDir /r` would delete a backup that a user had saved beside the program. The uninstaller has a generated list of its files instead. A file that only an older
package had is then left behind. The installer does not edit `PATH`, since NSIS cuts strings at 1,024 characters; a shortcut opens a terminal that has the program on its path.
