package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.bulk.RangeInput;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The inputs and outputs of one running task. Not thread-safe. */
final class TaskExecution extends TaskOutput {
    /** RocksDB reads the first range of a pass and one in this many, so that a defect of the direct reads shows. */
    private static final int TASKS_PER_ITERATOR_READ = 64;

    private final BuildContext context;
    private final ReadView view;
    private final boolean isIteratorSample;
    private boolean hasQueuedSuspects;

    TaskExecution(BuildContext context, Task task, ReadView view, WorkMeter meter) {
        super(context.layout(), context.limits(), context.manifest().getDirectory(), task, meter);
        this.context = context;
        this.view = view;
        isIteratorSample =
                task.getRange().end() == null || ThreadLocalRandom.current().nextInt(TASKS_PER_ITERATOR_READ) == 0;
    }

    /** Returns null if only RocksDB can read the range. */
    @Nullable
    WorkerInput pinRange(Keyspace keyspace, byte @Nullable [] followingKey) throws IOException {
        RangeInput.Pinned pinned = context.capture().getReader(keyspace).pinRange(view, getRange());
        return pinned == null ? null : new WorkerInput(pinned.input(), List.of(), followingKey, pinned.pin());
    }

    KeyspaceView getView(Keyspace keyspace) {
        return KeyspaceView.of(view, keyspace);
    }

    /** Returns whether this task is in the sample whose digests must not come from direct reads of table files. */
    boolean isIteratorSample() {
        return isIteratorSample;
    }

    void readRange(Keyspace keyspace, boolean usesIterator, BulkReader.RangeConsumer consumer) throws IOException {
        BulkReader reader = context.capture().getReader(keyspace);
        if (usesIterator) {
            reader.readWithIterator(view, getRange(), consumer);
        } else {
            reader.readRange(view, getRange(), context.environment().throttle().getFileAccess(), consumer);
        }
    }

    @Override
    void queueSuspects() {
        context.environment().runOnApplyThread(batch -> context.capture().addSuspects(suspects, batch));
        suspects.clear();
        hasQueuedSuspects = true;
    }

    TaskResult finishTask(double rowsPerEntry) {
        if (hasQueuedSuspects) {
            // Log replay would not find these suspects again.
            context.environment().store().flush();
        }
        return createResult(view.getAppliedIndex(), rowsPerEntry);
    }
}
