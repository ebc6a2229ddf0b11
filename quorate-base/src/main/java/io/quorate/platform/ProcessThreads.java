package io.quorate.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The threads of a process, as the scheduler of the operating system sees them. */
interface ProcessThreads {
    record Activity(long processorNanos, boolean isRunnable) {}

    List<Long> listThreadIds() throws IOException;

    /** Returns at most 15 characters, or nothing if the thread has ended. */
    Optional<String> findName(long threadId);

    /** Returns nothing if the thread has ended, or the system does not count its time. */
    Optional<Activity> findActivity(long threadId);

    /** See {@link SchedulingClass#applyTo}. */
    boolean applyClass(long threadId, SchedulingClass schedulingClass);

    /** The threads of this process. */
    final class Current implements ProcessThreads {
        private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

        @Override
        public List<Long> listThreadIds() throws IOException {
            return Directories.listChildren(THREAD_DIRECTORY).stream()
                    .map(thread -> Long.parseLong(thread.toFile().getName()))
                    .toList();
        }

        @Override
        public Optional<String> findName(long threadId) {
            return readThreadFile(threadId, "comm").map(String::strip);
        }

        @Override
        public Optional<Activity> findActivity(long threadId) {
            // The state follows the name, which is in parentheses.
            return readThreadFile(threadId, "schedstat")
                    .flatMap(times -> readThreadFile(threadId, "stat")
                            .map(status -> new Activity(
                                    Long.parseLong(times.substring(0, times.indexOf(' '))),
                                    status.startsWith(") R", status.lastIndexOf(')')))));
        }

        @Override
        public boolean applyClass(long threadId, SchedulingClass schedulingClass) {
            return schedulingClass.applyTo(threadId);
        }

        private static Optional<String> readThreadFile(long threadId, String fileName) {
            try {
                return Optional.of(Files.readString(THREAD_DIRECTORY.resolve(Long.toString(threadId), fileName)));
            } catch (IOException _) {
                return Optional.empty();
            }
        }
    }
}
