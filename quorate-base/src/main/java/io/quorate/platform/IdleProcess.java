package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A child process that uses only spare processor time, and that is the first to be killed for lack of memory. */
public final class IdleProcess {
    private static final long NANOS_PER_CLOCK_TICK = 10_000_000;

    // Fields of /proc/PID/stat, counted from the state, which follows the name.
    private static final int USER_TIME_FIELD = 11;
    private static final int SYSTEM_TIME_FIELD = 12;

    private static final int PR_SET_PDEATHSIG = 1;
    private static final long SIGKILL = 9;

    /** What the threads of a process do at one moment. */
    public enum Activity {
        /** At least one thread runs or waits for a processor. */
        RUNNABLE,
        /** None is runnable, and at least one waits for the disk. */
        WAITING_FOR_DISK,
        /** All threads sleep or are stopped. */
        BLOCKED
    }

    private final Path directory;

    public IdleProcess(long processId) {
        directory = Path.of("/proc", Long.toString(processId));
    }

    public static boolean isSupported() {
        return "Linux".equals(System.getProperty("os.name"));
    }

    /**
     * In the child: has the kernel kill this process, even while it is stopped, when the thread that started it ends. The
     * request lasts as long as the calling thread.
     */
    public static void exitWithParent() {
        var _ = new LinuxFunction("prctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG))
                .call(PR_SET_PDEATHSIG, SIGKILL);
    }

    /** Moves every thread to the idle class, which later threads inherit. Returns false if the system refuses. */
    public boolean lowerPriority() throws IOException {
        Set<Path> visitedThreads = new HashSet<>();
        boolean isApplied = false;
        for (List<Path> threads = listThreads(); !visitedThreads.containsAll(threads); threads = listThreads()) {
            for (Path thread : threads) {
                // A single thread can have ended since it was listed.
                if (visitedThreads.add(thread)) {
                    long threadId = Long.parseLong(thread.toFile().getName());
                    // The child inherits the processors of the thread that started it, which may have been confined.
                    ProcessorAffinity.setProcessors(threadId, ProcessorAffinity.readAllowedProcessors());
                    isApplied |= SchedulingClass.IDLE.applyTo(threadId);
                }
            }
        }
        return isApplied;
    }

    public void preferForOutOfMemoryKill() throws IOException {
        Files.writeString(directory.resolve("oom_score_adj"), "1000");
    }

    /** Includes the threads that have ended. Unlike {@link ProcessHandle#info}, needs no lock that a starved thread can hold. */
    public long readProcessorNanos() throws IOException {
        List<String> fields = readStatusFields(directory);
        return NANOS_PER_CLOCK_TICK
                * (Long.parseLong(fields.get(USER_TIME_FIELD)) + Long.parseLong(fields.get(SYSTEM_TIME_FIELD)));
    }

    public Activity readActivity() throws IOException {
        Activity activity = Activity.BLOCKED;
        // The threads of the tasks usually have the highest ids, and about twenty others sleep.
        for (Path thread : listThreads().reversed()) {
            String state = readThreadState(thread);
            if (state.equals("R")) {
                return Activity.RUNNABLE;
            } else if (state.equals("D")) {
                activity = Activity.WAITING_FOR_DISK;
            }
        }
        return activity;
    }

    /** Returns an empty string if the thread has ended. */
    private static String readThreadState(Path thread) {
        try {
            return readStatusFields(thread).getFirst();
        } catch (IOException _) {
            return "";
        }
    }

    private List<Path> listThreads() throws IOException {
        return Directories.listChildren(directory.resolve("task"));
    }

    private static List<String> readStatusFields(Path directory) throws IOException {
        String status = Files.readString(directory.resolve("stat"));
        return List.of(status.substring(status.lastIndexOf(')') + 2).split(" ", -1));
    }
}
