package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;

/** A change listener that stops a build directly after it has recorded a given number of durable steps. */
final class CrashTrigger implements Runnable {
    private final Path buildDirectory;
    private final Throttle throttle;
    private int remainingSteps;
    private long manifestBytes;

    CrashTrigger(Path buildDirectory, Throttle throttle, int stepCount) {
        this.buildDirectory = buildDirectory;
        this.throttle = throttle;
        remainingSteps = stepCount;
        manifestBytes = findManifest().length();
    }

    @Override
    public synchronized void run() {
        if (Thread.currentThread().getName().equals(TestNode.APPLY_THREAD_NAME)) {
            return;
        }
        long previousBytes = manifestBytes;
        manifestBytes = findManifest().length();
        if (manifestBytes > previousBytes && --remainingSteps <= 0) {
            throttle.cancel();
            throw new CancellationException("injected crash");
        }
    }

    boolean hasFired() {
        return throttle.isCancelled();
    }

    /** Leaves the effects of the last step in place, but not its record. Requires a build with one worker. */
    void tearLastRecord() throws IOException {
        try (RandomAccessFile manifest = new RandomAccessFile(findManifest(), "rw")) {
            manifest.setLength(manifest.length() - 1);
        }
    }

    private File findManifest() {
        File[] attempts = buildDirectory.toFile().listFiles();
        return new File(attempts == null || attempts.length == 0 ? buildDirectory.toFile() : attempts[0], "manifest");
    }
}
