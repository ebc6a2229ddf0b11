# A session with the time zone `EST` could not move to an earlier release

A model that tested upgrades saw a routed session get error 1298 after a switchover from an upgraded primary to 6b45cd6, which lacks
[six zone names](bug-small-differences.md).

The session state now has the name that the link refers to, such as `America/Panama`. The client's name follows in a section that earlier releases ignore, so
`@@time_zone` changes only if the session passes through one of them. It costs a few bytes in those sessions.

`TimeZoneStateTest` failed without the fix.
