package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.sort.IdleBuffers;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.migration.sort.SortedRun;
import io.quorate.platform.FileAccess;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.codec.ValueCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** Runs the tasks of one build as functions of their {@link TaskInput}, in any process. Thread-safe. */
final class TaskJob {
    /** The {@link BuildLimits} that a task uses. */
    record Limits(long maxFileBytes, long sortBufferBytes, int maxTaskSuspects) {}

    /** Only a large row, whose memory is not reserved beyond its task, grows the buffers by more. */
    private static final int MAX_REUSED_CAPACITY_FACTOR = 3;

    private final ShadowLayout layout;
    private final Limits limits;
    private final FileAccess fileAccess;

    /** The most that the buffers of a finished scan have taken, or 0. */
    private final AtomicLong maxSortBytes = new AtomicLong();

    TaskJob(ShadowLayout layout, BuildLimits limits, FileAccess fileAccess) {
        this(layout, new Limits(limits.maxFileBytes(), limits.sortBufferBytes(), limits.maxTaskSuspects()), fileAccess);
    }

    private TaskJob(ShadowLayout layout, Limits limits, FileAccess fileAccess) {
        this.layout = layout;
        this.limits = limits;
        this.fileAccess = fileAccess;
    }

    static TaskJob decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        ShadowPlan plan = new ShadowPlan(
                reader.readVarLong(),
                DefinitionCodec.readTable(reader),
                DefinitionCodec.readTable(reader),
                ZoneId.of(reader.readString()),
                ValueCheck.valueOf(reader.readString()),
                ConversionVersion.valueOf(reader.readString()),
                reader.readBoolean());
        return new TaskJob(
                ShadowLayout.fromPlan(plan),
                new Limits(reader.readVarLong(), reader.readVarLong(), reader.readVarInt()),
                FileAccess.valueOf(reader.readString()));
    }

    /** The encoding has no version, and is only for a process of the same build. */
    byte[] encode() {
        ShadowPlan plan = layout.plan();
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(plan.migrationId());
        DefinitionCodec.writeTable(plan.source(), writer);
        DefinitionCodec.writeTable(plan.target(), writer);
        writer.writeString(plan.zone().getId());
        writer.writeString(plan.valueCheck().name());
        writer.writeString(plan.conversionVersion().name());
        writer.writeBoolean(plan.validatesRows());
        writer.writeVarLong(limits.maxFileBytes());
        writer.writeVarLong(limits.sortBufferBytes());
        writer.writeVarInt(limits.maxTaskSuspects());
        writer.writeString(fileAccess.name());
        return writer.toByteArray();
    }

    /**
     * Runs one attempt of a task that does not {@linkplain TaskInput#needsStore need the store}. It writes and fsyncs the
     * {@linkplain TaskResult#listFileNames files of its result} in {@code outputDirectory}, but does not fsync that
     * directory. Concurrent attempts of one task need different directories.
     *
     * @throws TaskExecution.StoreRequiredException if the task finds more suspects than a result may hold
     */
    TaskResult runTask(TaskInput input, Path outputDirectory, WorkMeter meter) throws IOException {
        return new TaskExecution(this, input, outputDirectory, meter, TaskExecution.NO_STORE).runTask();
    }

    ShadowLayout getLayout() {
        return layout;
    }

    Limits getLimits() {
        return limits;
    }

    FileAccess getFileAccess() {
        return fileAccess;
    }

    /** Returns an empty buffer for each part. */
    SortBuffer[] acquireSortBuffers() {
        return IdleBuffers.PROCESS.acquireSortBuffers(this, layout.parts().size());
    }

    /** {@code buffers} must be empty. */
    void releaseSortBuffers(SortBuffer[] buffers) {
        long capacityBytes =
                Arrays.stream(buffers).mapToLong(SortBuffer::getCapacityBytes).sum();
        maxSortBytes.accumulateAndGet(capacityBytes, Math::max);
        if (capacityBytes <= MAX_REUSED_CAPACITY_FACTOR * limits.sortBufferBytes()) {
            IdleBuffers.PROCESS.releaseSortBuffers(this, buffers);
        }
    }

    /** Returns the heap that the buffers of a task are expected to take. The first scans assume the worst case. */
    long estimateBufferBytes(TaskInput input) {
        if (input.task().kind() != Task.Kind.SCAN) {
            return input.runs().stream().mapToLong(SortedRun::maxFrameBytes).sum();
        }
        long measuredBytes = maxSortBytes.get();
        return measuredBytes > 0 ? measuredBytes : 2 * limits.sortBufferBytes();
    }
}
