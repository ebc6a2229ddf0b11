package io.quorate.node.archive;

import java.time.Duration;

/**
 * The replicated settings of a group's archive.
 *
 * @param sealedAccess an {@link ArchiveAccess}, encrypted with the admin token, in Base64
 */
record ArchiveSettings(String location, String sealedAccess, Duration retention, Duration backupInterval) {}
