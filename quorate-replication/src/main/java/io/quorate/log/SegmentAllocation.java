package io.quorate.log;

import io.quorate.platform.BlockDevices;
import io.quorate.platform.BlockDevices.Journal;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** When a new segment file is only allocated, instead of being filled with zeros (journal/durable-log.md). */
enum SegmentAllocation {
    /** A sync may leave an allocated range marked as unwritten, which then reads as zeros after a power loss. */
    NEVER,
    /** A sync that changes metadata waits for the file system's journal. */
    FOR_LARGE_SYNCS,
    /** Such a sync needs just one more small write, which costs less than the zeros. */
    ALWAYS;

    /** Before this major version of Linux, a sync on ext4 without a journal does not write changed extents of an inode. */
    private static final int MIN_KERNEL_VERSION_WITHOUT_JOURNAL = 7;

    private static final Pattern MAJOR_VERSION = Pattern.compile("(\\d{1,4})\\.");

    static SegmentAllocation selectForDirectory(Path directory) {
        return selectForHost(System.getProperty("os.version", ""), BlockDevices.detectJournal(directory));
    }

    static SegmentAllocation selectForHost(String kernelRelease, Journal journal) {
        boolean syncsExtents = syncsInodesWithoutJournal(kernelRelease);
        return switch (journal) {
            case PRESENT -> FOR_LARGE_SYNCS;
            case UNKNOWN -> syncsExtents ? FOR_LARGE_SYNCS : NEVER;
            case ABSENT -> syncsExtents ? ALWAYS : NEVER;
        };
    }

    static boolean syncsInodesWithoutJournal(String kernelRelease) {
        Matcher version = MAJOR_VERSION.matcher(kernelRelease);
        return version.lookingAt() && Integer.parseInt(version.group(1)) >= MIN_KERNEL_VERSION_WITHOUT_JOURNAL;
    }

    boolean appliesTo(boolean areSyncsLarge) {
        return this == ALWAYS || (this == FOR_LARGE_SYNCS && areSyncsLarge);
    }
}
