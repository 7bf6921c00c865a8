# windows-misses-log-off: on Windows, a background node never heard a log-off or a shutdown

- **State:** fixed
- **Test:** `crates/os/src/session.rs::the_end_of_a_session_is_heard_unless_it_is_called_off`, under Wine
- **Found by:** a model that read the code against other systems' sources

Windows sends no console event for either to a process that has loaded user32.dll, as the node has. It was killed with no wait for swaps, so takers could pay for cancellations.

The node now has a hidden window, which gets `WM_ENDSESSION` and holds it while the node winds down. The two console handlers are removed.

The bug was only read, and Wine does not have that rule. The test sends the messages itself, so it shows that the window works. No real log-off has been tried.
