package io.quorate.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;

/** Describes the block device that stores a file, from Linux's sysfs. */
public final class BlockDevices {
    private BlockDevices() {}

    /** The result does not exist if the file system has no device of its own. */
    public static Path resolveSysfsDirectory(Path file) throws IOException {
        long device = (Long) Files.getAttribute(file, "unix:dev");
        // The kernel's encoding: bits 8 to 19 are the major number, and the others the minor one.
        return Path.of("/sys/dev/block", (device >> 8 & 0xfff) + ":" + ((device & 0xff) | (device >> 12 & 0xfff00)));
    }

    /** Returns true only for ext4 without a journal, where a sync writes changed metadata in place. */
    public static boolean lacksJournal(Path file) {
        try {
            String deviceName =
                    String.valueOf(resolveSysfsDirectory(file).toRealPath().getFileName());
            return Files.readString(Path.of("/sys/fs/ext4", deviceName, "journal_task"))
                    .strip()
                    .equals("<none>");
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /** Returns the number of requests above which a thread that submits another one blocks. */
    public static OptionalInt findQueueCapacity(Path file) {
        try {
            Path device = resolveSysfsDirectory(file);
            Path queue = device.resolve(Files.exists(device.resolve("partition")) ? "../queue" : "queue");
            return OptionalInt.of(Integer.parseInt(
                    Files.readString(queue.resolve("nr_requests")).strip()));
        } catch (IOException | NumberFormatException _) {
            return OptionalInt.empty();
        }
    }
}
