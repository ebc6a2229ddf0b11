package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.sort.SortedRun;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.bulk.FileLinks;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.bulk.RangeInput;
import io.quorate.store.entry.EncodedCursor;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The node's side of a task: its input, and the links that keep the files of that. Only an input that {@linkplain
 * TaskInput#needsStore needs the store} still depends on the task's read view. Thread-safe.
 */
final class PreparedTask implements Closeable {
    /** RocksDB reads the first range of a pass and one in this many, so that a defect of the direct reads shows. */
    private static final int TASKS_PER_ITERATOR_READ = 64;

    /** The snapshot from which a task is prepared. */
    record Source(BuildContext context, Task task, ReadView view, double rowsPerEntry) {
        /** Prepares a task that reads its range of {@code keyspace}. */
        PreparedTask prepareRead(Keyspace keyspace, byte @Nullable [] followingKey) throws IOException {
            KeyRange range = task.getRange();
            boolean isIteratorSample = task.kind() != Task.Kind.LOAD
                    && (range.end() == null || ThreadLocalRandom.current().nextInt(TASKS_PER_ITERATOR_READ) == 0);
            BulkReader reader = context.capture().getReader(keyspace);
            FileLinks links = createLinks();
            try {
                RangeInput entries = isIteratorSample && task.kind() != Task.Kind.SCAN
                        ? null
                        : reader.linkRange(view, range, links, context.limits().getMaxChangeBytes());
                return new PreparedTask(
                        context,
                        createInput(entries, isIteratorSample, List.of(), followingKey),
                        () -> getView(keyspace).openCursor(range),
                        reader,
                        links);
            } catch (IOException | RuntimeException e) {
                links.close();
                throw e;
            }
        }

        /** Prepares a task that merges its range of {@code runs} with the backlog of its part. */
        PreparedTask prepareMerge(List<SortedRun> runs) throws IOException {
            Supplier<EntryCursor> backlogFactory = () -> DeltaSection.BACKLOG.openCursor(
                    getView(context.keyspaces().delta()), task.partNumber(), task.getRange());
            try (EntryCursor backlog = backlogFactory.get()) {
                byte[] changes =
                        EncodedCursor.encodeEntries(backlog, context.limits().getMaxChangeBytes());
                return new PreparedTask(
                        context,
                        createInput(changes == null ? null : RangeInput.ofChanges(changes), false, runs, null),
                        backlogFactory,
                        null,
                        createLinks());
            }
        }

        KeyspaceView getView(Keyspace keyspace) {
            return KeyspaceView.of(view, keyspace);
        }

        private FileLinks createLinks() {
            return new FileLinks(context.getLinkDirectory().resolve(Task.getName(task.number())));
        }

        private TaskInput createInput(
                @Nullable RangeInput entries,
                boolean isIteratorSample,
                List<SortedRun> runs,
                byte @Nullable [] followingKey) {
            return new TaskInput(
                    task, view.getAppliedIndex(), rowsPerEntry, entries, isIteratorSample, runs, followingKey);
        }
    }

    private final BuildContext context;
    private final TaskInput input;
    private final Supplier<EntryCursor> iteratorFactory;
    private final @Nullable BulkReader reader;
    private final FileLinks links;

    private PreparedTask(
            BuildContext context,
            TaskInput input,
            Supplier<EntryCursor> iteratorFactory,
            @Nullable BulkReader reader,
            FileLinks links) {
        this.context = context;
        this.input = input;
        this.iteratorFactory = iteratorFactory;
        this.reader = reader;
        this.links = links;
    }

    TaskInput getInput() {
        return input;
    }

    /** Like {@link TaskJob#runTask}, for any task. Only such an attempt can mark the store as damaged. */
    TaskResult runInNode(TaskJob job, Path outputDirectory, WorkMeter meter) throws IOException {
        NodeAccess access = new NodeAccess();
        try {
            TaskResult result = new TaskExecution(job, input, outputDirectory, meter, access).runTask();
            if (access.hasQueuedSuspects) {
                // Log replay would not find these suspects again.
                context.environment().store().flush();
            }
            return result;
        } catch (IOException e) {
            if (reader != null) {
                reader.confirmDamage(e, links);
            }
            throw e;
        }
    }

    /** An attempt that has yet to open its files fails afterwards. */
    @Override
    public void close() throws IOException {
        links.close();
    }

    private final class NodeAccess implements TaskExecution.StoreAccess {
        private boolean hasQueuedSuspects;

        @Override
        public EntryCursor openIterator() {
            return iteratorFactory.get();
        }

        @Override
        public void queueSuspects(List<Suspect> suspects) {
            context.environment().runOnApplyThread(batch -> context.capture().addSuspects(suspects, batch));
            hasQueuedSuspects = true;
        }
    }
}
