# A resumed build could wait for a log index that apply would never reach

A model that tested migrations suspected this from the code; no cluster has shown it. A node that was left out of a cut-over applies later entries
while it builds, so its manifest can name log indexes beyond the cut-over. After a crash, the build waits until replay has passed them. If a
snapshot is requested meanwhile, apply stays at the cut-over, and without a snapshot source neither would continue.

The wait only ensures that every change of the source is recorded, and the source is final at the cut-over. It now ends once apply has reached
that entry, as it already did when writes are staged. A first attempt took the urgency of the build for that signal, and was reverted:
`ShadowBuilderPropertyTest` makes builds urgent during replay, and their verification failed.

`ShadowBuilderTest.resumesAtACutOverThatPrecedesTheLogIndexOfATask` shows it with a manifest record that it writes itself, and timed out
with the earlier wait.
